# X17: An operation that no status scan has shown looks like a load step (open)

**Found by** random switching sequences with statuses that are scanned every 2 s. Statuses that report on change are not affected.

- A feeder opens. Until its status is scanned, its dead bus shows 1.019 ± 0.002 pu, after 1.003.
- A feeder closes. Until its status is scanned, its load appears at the supplying bus: -61.1 ± 0.3 MW for -25.
- A capacitor steps. Until its step is scanned, its power appears in a nearby load: 26.8 ± 1.5 Mvar for -6.
- A line trips and recloses within 0.2 s, and one analog scan falls into the dead time. No status ever shows that. The scan passes
  as a generator's step, which gives 131 ± 5 MW for 64 until the generator is scanned, 4 s later.

**Cause.** The readings do not tell the operation from a change of an injection. On the ring of `tests/estimation/timeline.py` without
the voltage sensor of bus 9, these two true states differ by under 1e-8 sigma in every analog sensor, and their last status scans are equal:

| True state | Voltage of bus 9 |
|---|---|
| Branch 10 has opened at bus 8 | 0 |
| The load of bus 9 has stopped | 1.007 pu |

So no number is right for both. For the other forms this was argued, not computed.

**Attempt.** The fixes of [X18](bug-X18-combined-changes.md) widen older scans, and change none of these. In the last, the advanced
readings already have a sigma of 39% of their shift: the fresh scan and the unchanged loads determine the wrong state.

**Untried.** Publishing `unknown` around every step until each nearby status has been scanned again would end the first three forms, and
would withhold right values after every load step. It cannot end the last.

**Test.** `tests/known_bugs/test_correct_telemetry.py`.
