# A12: a moved gateway got a false `silent_gateway` alarm

**Found.** An independent, model-run test of alarms. The alarm followed a `model apply` that moved the gateway to
another shard, and lasted 0.5 s.

**Cause.** Versions call a gateway silent until its first report in the new area, and the rule has no on-delay.

**Fix.** For 6 s after a gateway is added or changes its area, its silence counts as unknown. The versions' own count of
silent gateways is unchanged.

**Test.** tests/alarms/test_model_changes.py: the test of a moved gateway.

**Cost.** The alarm of a gateway that falls silent just before its move is up to 6 s later.
