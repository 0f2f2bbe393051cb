# O13: a report that was entered during `model apply` ended unnoticed

**Found.** An independent, model-run test of the administrator's procedures. The report got status 200, the command
exited with 0, and no override was in force.

**Cause.** The command listed overrides once, before the nodes prepared the model.

**Fix.** Just before the activation, it sets a fence in the metadata store for the gateways that lose sensors, completes
the writes in progress, and lists again. A writer reads the fences and the head's model after it has claimed its target,
so one of the two sees the other.
The command now also uses the cluster's clock: with its own behind, it did not list the newest overrides.

**Test.** tests/rollout/test_overrides.py and tests/telemetry/test_override_writer.py.

**Cost.** Overrides on those gateways get status 503 during the activation, and for up to 20 s if the command is
interrupted then. Not measured.
