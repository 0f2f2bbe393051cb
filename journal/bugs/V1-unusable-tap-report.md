# V1: a suppressed, flagged or expired tap report still determined voltages

**Found by** an independent, model-run test of the live estimate on a cluster.

**Symptom.** The tap was `unknown`, yet a bus behind it was 0.9946 ± 0.0011 pu `inferred`, for a true 1.050. Shunt steps did the same.

**Cause.** The last report, or else the model's position, was applied as an exact parameter. Whether it was usable only chose the label.

**Fix.** `ReportedSettings` alone decides whether a report is usable. Without one, the whole grid's solve at once drops the equation
that contains the parameter: the transformer's, or the balance of Q at the shunt's bus. Every explanation lets the parameter vary over
its table, and the equation returns only while a conclusion has determined the parameter from readings
(`explanations/unknown_settings.py`). The position is then often `inferred`, also where it equals the model's.

**Rejected.** A variance alone. It reaches only the areas whose search region contains the transformer, needs a search before it is
safe, and the search's voltage priors shrink it with every bus of the feeder. Free flows alone would withhold what a voltage sensor
behind the transformer determines.

**Left.** The conductance of a shunt with an unknown step stays at its last value. With `--keep-bad-data` nothing searches, so the
equation stays dropped.

**Test.** `tests/estimation/test_unusable_settings.py`.

**Cost.** An area with such a setting searches every 0.9 s. Together with V6, 110 instances with two faults of settings, gateways and
sensors (seeds from 350000) had the same failures as before, a mean coverage of 0.971 for 0.969, and 8% more CPU time on a busy machine.
