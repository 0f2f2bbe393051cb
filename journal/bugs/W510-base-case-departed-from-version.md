# W510: studies started from other voltages than the version's

**Found by** an independent, model-run test. Two unmetered loads drew 62 Mvar for the model's 10. N-1 gave 0.919 pu and `secure`, for a true 0.876.

**Cause.** Unknown reactive injections were scaled to the published flows only in regions of one bus, and switches make every region larger. Nothing compared the base case with the version.

**Fix.** Reactive power is balanced in every region that only couplers join, since those have no losses. Wherever the base case still departs from the version, N-1 counts the
bus as unchecked, an order's step nearby warns, and so does a what-if. Both cases now give `insecure`.

Adding the published voltage's difference to each simulated one, as is done for flows, was not built: it would hide a wrong grid instead of naming it.

**Cost.** Departing buses in one estimate each, with uniform errors in every line's impedance:

| Grid | No errors | 2% | 10% |
|---|---|---|---|
| case118 | 0 | 0 | 0 |
| ACTIVSg500 | 0 | 0 | 2 |
| case1354pegase | 0 | 0 | 21 |
| ACTIVSg2000 | 0 | 0 | 31 |

With any such bus the verdict is at best `incomplete`. At first its elements also raised no contingency alarm, which an independent, model-run
test noticed as a regression. They raise one now, and a run cannot end it there.

**Test.** `tests/contingency/test_whole_equipment.py`.
