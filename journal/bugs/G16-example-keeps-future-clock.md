# G16: examples/gateway.mjs kept a future time after a correction

**Found.** An independent, model-run test of the clients. After its clock was 1 h fast for 1 s, 20 of 20 later readings
were flagged.

**Cause.** Its time never decreased.

**Fix.** It follows steps as `GatewayClient` does: a new epoch, a new connection and a gap. It also claims no pause, and
flags the readings of a wrong epoch.

**Test.** tests/ingest/test_sample_gateway.py.

**Cost.** The example is about 60 lines longer.
