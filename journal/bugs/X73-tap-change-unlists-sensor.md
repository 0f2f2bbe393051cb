# X73: a tap change removes a faulty sensor from the rejected list

**Found by** an independent, model-run test of the estimator's fixes. The fix of H9 caused it.

**Symptom.** Among 10 s scans, a sensor that had long been rejected was not listed for up to 6.8 s after a reported tap change. No value was false.

**Cause.** `explanations/newer_readings.py` tested each rejected reading as if its misfit had begun with its latest scan.

**Fix.** It tests only readings that the area's previous conclusion did not reject.

**Test.** `tests/estimation/test_staggered_scans.py`.
