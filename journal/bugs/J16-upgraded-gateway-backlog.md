# J16: upgrading a 0.3.0 gateway with a slow clock made its backlog good

**Found.** An independent, model-run test of the gateways. 1,120 readings were good, 20 s early, although the nodes had
proven the error.

**Cause.** The client cannot judge a 0.3.0 record, and the node applied its
[remembered error](J5-old-gateway-backlog.md) only to connections of 0.3.0 gateways.

**Fix.** The client marks such a batch with `IS_OF_UNKNOWN_CLOCK`, and the node applies a remembered error to it, from that
error's start. The limits of J5 stay for that spool.

**Test.** tests/ingest/test_clock_evidence.py, `test_a_spool_without_epochs_is_flagged_from_the_start_of_a_proven_error`.

**Cost.** One header bit, which a 0.3.0 node overwrites.
