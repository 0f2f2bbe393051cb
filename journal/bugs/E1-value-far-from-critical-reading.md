# E1: A value was published 9 sigma from its own reading

**Found by** the generated instance with the seed 350148, before any of its faults: 32.7 ± 0.7 MW for 39.0 and a reading of 38.8, for 2.2 s.

**Cause.** The whole grid's solve had residuals of 11 sigma at two zero injections, and of 9 sigma at this reading. The area's search
found nothing wrong. Reused variances then gave all three rows a negative redundancy, and a row without redundancy was never tested.

**Fix.** A reading without redundancy is scored by its plain residual, which is a lower bound of the normalized one
(`explanations/residuals.py`). The values around it are then withheld.

**Still open.** Why that solve contradicts consistent readings was not found. The values stay unknown until it recovers.

**Test.** `tests/estimation/test_unreported_trips.py`.

**Cost.** In that instance, 4 more voltages and 9 more flows are unknown for those 2.2 s.

**Seed 300050.** A load's excursion began and ended between two scans of one flow, which therefore had no step. That alone excluded the true
location of the second change, so the alignment moved the next bus's load: -460 ± 13 MW for -296, for 3.4 s.

Two attempts in `alignment/events.py` shortened that to 0.4 and 0.5 s. Each was undone, because it took one instance of
`test_the_first_instance_of_each_fault_passes` under a coverage of 0.95.

| Four sigmas cover each location that is | Regression |
|---|---|
| Within the margin plus 16, the largest misfit of one absent step | Seed 5 (frozen gateway): 0.938 for 0.970, and 24 good sensors rejected |
| Within the margin without its own worst absent step | Seed 6 (frozen with noise): 0.943, together with the attempt of [E6](E6-unreported-events-under-slow-scans.md) |

With five sigmas, the first left the false value for 1.6 s.

Alone, the second passes seeds 5 and 6, but [adds false values elsewhere](E6-unreported-events-under-slow-scans.md#each-attempt-alone).
Restricted to absent steps that an already fitted event cancels, it leaves the false value for 3.2 s.

**Since 0.5.0,** see the [final checks](../final-checks.md). Their tests replace the expected failures that are named here, except those of E1 and of coverage.

**Seed 460593** is fixed: a change stays unconfirmed while a search is pending. See [lasting faults](../lasting-faults.md).
