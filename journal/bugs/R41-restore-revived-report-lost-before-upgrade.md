# R41: a restore revived a crew report whose loss release 0.3.0 had accepted

**Found by** an independent, model-run test of the fix of [R33](R33-restore-revived-lost-report.md).

**Symptom.** As in R33, with the upgrade between `log accept-loss` and the next backup.

**Cause.** The backup selected tombstones by the time of their newest override, which release 0.3.0 did not record.

**Fix.** Every tombstone of lost live entries from that release counts as one that can stand for an override.

**Test.** `test_a_restore_omits_an_override_whose_loss_release_0_3_0_accepted`.

**Cost.** None known.
