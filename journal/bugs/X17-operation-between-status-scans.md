# X17: An operation that no status scan has shown looks like a load step (partly fixed)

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

**Attempt.** The fixes of [X18](X18-combined-changes.md) widen older scans, and change none of these. In the last, the advanced
readings already have a sigma of 39% of their shift: the fresh scan and the unchanged loads determine the wrong state.

**Fixes.**

- The opening: an older scan at the far end still showed the flow, and ended the doubt that the drop had raised. A scan from before
  the drop no longer confirms a status (`network/reports.py`).
- The closing: if a step nearby is newer than the scan of an open status, the sigmas of the injections at that branch's buses cover
  a closing, until the status, the injection or the branch is read again (`explanations/status_scans.py`).

**Test.** Seeds 11020 and 11109 in `tests/estimation/test_switching_sequences.py`.

**Cost.** Those injections are imprecise or unknown until the search after the next status scan.
Of 100 sequences from seed 414000, one had a false value before and none after; breakers were unknown 1% more often.

**Open.** The trip and reclosing between two scans (`tests/known_bugs/test_correct_telemetry.py`). The capacitor has no test case, and was not worked on.

**Since 0.5.0,** see the [final checks](../final-checks.md). Their tests replace the expected failures that are named here, except those of E1 and of coverage.
