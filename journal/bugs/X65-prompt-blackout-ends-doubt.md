# X65: a blackout within 5 s ends the doubt about an unmetered branch

**Found by** an independent, model-run test of the estimator's fixes.

**Symptom.** That of X57, if the supply was lost 4 s after the trip.

**Cause.** `_track_voltage_conflict` always waited 5 s for the status scans.

**Fix.** It suffices that both voltages are read again after the conflict began.

**Test.** `tests/estimation/test_ended_flows.py`.

**Limit.** A tie still needs 5 s, because an area has no times of its neighbour's voltage readings (X57).

**Cost.** If such a branch recloses unreported during the outage, it stays unknown after the restoration. One of 499 random scenarios newly does.
