# A13: `metadata restore` closed an acknowledged, active alarm

**Found.** An independent, model-run test of alarms. The load was cyclic and never normal for over 3 s. After the
restore the alarm was closed and raised again.

**Cause.** The restored list evaluated the time since its backup in long steps, and the time between two normal samples
counted as normal.

**Fix.** That of A8: sparse samples end no alarm. The backup's progress is still as old as the list's last change.

**Test.** tests/alarms/test_service.py: the test of a sparse catch-up.

**Cost.** As for A8.
