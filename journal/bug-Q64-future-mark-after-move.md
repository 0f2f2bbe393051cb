# Q64: a move loses the marks of future readings

**Found by** an independent, model-run test of the fixes of crew reports.

**Symptom.** A status that was voided as from the future became `observed` when a gateway resent it after its move. `GatewayClient` keeps the flag itself.

**Cause.** `forward_readings` ends 1 s after the move, so the new key lacks the later marks.

**Open.** No fix has been tried.

**Test.** tests/known_bugs/test_late_evidence.py.
