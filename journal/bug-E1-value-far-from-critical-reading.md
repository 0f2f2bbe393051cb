# E1: A value was published 9 sigma from its own reading

**Found by** the generated instance with the seed 350148, before any of its faults: 32.7 ± 0.7 MW for 39.0 and a reading of 38.8, for 2.2 s.

**Cause.** The whole grid's solve had residuals of 11 sigma at two zero injections, and of 9 sigma at this reading. The area's search
found nothing wrong. Reused variances then gave all three rows a negative redundancy, and a row without redundancy was never tested.

**Fix.** A reading without redundancy is scored by its plain residual, which is a lower bound of the normalized one
(`explanations/residuals.py`). The values around it are then withheld.

**Still open.** Why that solve contradicts consistent readings was not found. The values stay unknown until it recovers.

**Test.** `tests/estimation/test_unreported_trips.py`.

**Cost.** In that instance, 4 more voltages and 9 more flows are unknown for those 2.2 s.

**Seed 300050 (open).** A load's excursion ends before the estimator starts, and one gateway's scans lie partly inside it. The alignment
moves the old reading of the next bus's load instead, and the search then blames the one newer flow that contradicts this, without a
rival. No fix was tried.
