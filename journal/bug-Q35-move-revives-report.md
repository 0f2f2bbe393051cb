# Q35: a gateway's move keeps a contradicted crew report

**Found.** An independent, model-run test of the core fixes.
A late operation in the 0.5 s before the move left the breaker `open, inferred` in 5 of 5 runs.

**Cause.** By reading, the overrides are copied before the mark exists, and no mark follows them.

**Fix.** Each replica of the old shard keeps its old table for 10 s after the activation, and forwards the marks, the last positions of the
reports' sensors and their ended suppressions to the new keys, until they are durable.

**Rejected.** Forwarding before the activation: it could race with a withdrawal, and revive the report.

**Test.** tests/rollout/test_moved_reports.py, and that of [Q32](bug-Q32-resend-settles-dispute.md).

**Cost.** A second table for 10 s on a shard that has overrides and loses a gateway.

**Remains**, by reading. The report applies from the activation until the first replica has forwarded, and stays if all three crash before.
