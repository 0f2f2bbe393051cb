# E3: A tripped branch with two stuck statuses stayed closed

Partly fixed. **Found by** the generated instances with the seeds 200378, 200935 and 201837, which now show no wrong position for over 5 s.

**Causes and fixes.**

- Only a measured flow could end. `measurements/inferred_flows.py` now follows the estimated flow of a branch without a sensor.
- An opening that flows had shown was forgotten when their gateway failed. It now lasts until flows, an operation or a crew report end it.
- A doubt from the schedules expired with its step, after 13 s. It now lasts for as long as the injections depart from their schedules.

**Test.** `tests/estimation/test_unreported_trips.py`. `--observation-s 30` makes an instance long enough to show a doubt that expires.
Of 48 such instances with a stuck or frozen trip, from seed 340000, none had a wrong breaker for over 5 s, and two a false value for up to 1.4 s.

**Cost.** On 40 instances with only this fault, from seed 360000, coverage fell from 0.990 to 0.987. None of them failed before or after.

**Still open.** In seed 330072 a branch with 330 MW trips, and no search finds a misfit or an event. The checker's reference, which also uses
the angle readings, finds one. In 200049 and 350124 a false opening beside a failed gateway, or in a blackout, is shown as open.
In 200049 the branch has no meter, its far gateway is discarded, and the remaining readings fit the false `open` without any other
hypothesis. No fix was tried.
