# V6: a real reversal of a flow discarded every correct meter

**Found by** an independent, model-run test of the live estimate on a cluster.

**Symptom.** A battery went from -30 to +30 MW. Six correct meters on three gateways agreed, yet every P of the path stayed unknown,
and no sensor was listed.

**Cause.** A step to a reading's own negative, or by a power of ten, set `is_transformed`, and only another step cleared it. Every
conclusion discarded such readings, whatever confirmed them, and listed only those that the best explanation blamed. A repaired
reversed sensor and a load that grew tenfold took the same path.

**Fix.** `explanations/transformations.py` estimates each transformed reading without the readings that could share its fault: its
gateway's transformed ones, or only its meter's if the gateway also reports a large power that has not stepped. If that estimate agrees
and refutes the fault by 5 sigma, the mark is cleared. A reading that stays unconfirmed is listed as `reversed` or `misscaled`.

**Undecidable.** If a critical sensor's flow really reverses to the same magnitude, its readings equal those of a reversed sensor.
The value stays unknown, now with the sensor listed.

**Test.** `tests/estimation/test_reversals.py`; all 9 cases fail on 0.3.0.

**Cost.** One solve and one analysis for each unconfirmed group in each search; not measured. The correct meters of a real reversal
are listed until the others have reported.
