# Q64: a move loses the marks of future readings

**Found by** an independent, model-run test of the fixes of crew reports.

**Symptom.** A status that was voided as from the future became `observed` when a gateway resent it after its move. `GatewayClient` keeps the flag itself.

**Cause.** `forward_readings` ends 1 s after the move, so the new key lacks the later marks.

**Fix.** A second scan forwards every reading that is marked FUTURE, from 36 s before the move on.

**Test.** tests/telemetry/test_late_evidence.py.

**Cost.** Three copies of those readings, which are many if the gateway's clock has long been far ahead.
