# E3: A tripped branch with two stuck statuses stayed closed

Partly fixed. **Found by** the generated instances with the seeds 200378, 200935 and 201837, which now show no wrong position for over 5 s.

**Causes and fixes.**

- Only a measured flow could end. `measurements/inferred_flows.py` now follows the estimated flow of a branch without a sensor.
- An opening that flows had shown was forgotten when their gateway failed. It now lasts until flows, an operation or a crew report end it.
- A doubt from the schedules expired with its step, after 13 s. It now lasts for as long as the injections depart from their schedules.

**Test.** `tests/estimation/test_unreported_trips.py`. `--observation-s 30` makes an instance long enough to show a doubt that expires.
Of 48 such instances with a stuck or frozen trip, from seed 340000, none had a wrong breaker for over 5 s, and two a false value for up to 1.4 s.

**Cost.** On 40 instances with only this fault, from seed 360000, coverage fell from 0.990 to 0.987. None of them failed before or after.

**A false opening beside a failed gateway** (200049) was shown for 5.3 s, and is now for 1.1 s. The branch has no meter and its far gateway was
discarded, so the readings fitted the `open`: unmetered load buses supplied the feeder. `find_impossible_openings` now keeps such a branch possibly
closed. The coverage of that seed rose from 0.958 to 0.996. Counting the discarded gateway's `open` as a second source was suspected first, but an
opening that no reading can check is shown on one source too.

**Undecidable.** In 330072 one of two unmeasured parallel lines trips with 330 MW. The reference estimator's fit with that line closed reproduces
all 1,200 noise-free readings of the true state, angles included, within 0.1 sigma. The same holds for 421027 with only this fault. Neither is
exempt, because the checker finds other readings nearby that contradict, while loads ramp. The angle readings were wrongly thought to show the trip.

**Still open.** In 350124 a gateway inverts its statuses during a blackout, where no flow can refute them. No fix was tried.

**Since 0.5.0,** see the [final checks](../final-checks.md). Their tests replace the expected failures that are named here, except those of E1 and of coverage.
