# Final checks of a state

## Problem

Two rounds of special cases had grown `estimation/` to 19,000 lines, and each stage could still publish something that the labels forbid.

- With starved gateways, the benchmark found a breaker that was `observed` on evidence that was expired or had a gap, up to 17 s old (N208).
- Of 2,000 generated instances, 759 had a false value in some version. Mostly one noisy or old reading, or one search, moved a value that kept a
  narrow sigma (X17, E1, E6, E16, S35).
- Doubts were forgotten: in a blackout (X57), after a failover (N204), or when noise tipped the next search (E4).

So the last steps of publication are now checks that do not depend on how the estimate came about, and that feed nothing back into it. They can
withhold, widen or flag, but never change a number. They are in `estimation/publication/`, and `final_checks.py` has their order.

## The label rules (`label_rules.py`)

**Cause of N208.** `label_breakers` took a doubted end's report as "closed" for as long as `is_doubted` was set, which outlasts the report. When the
flows then showed the branch closed, position and "report" agreed, and the result was `observed`. My first test did not fail on the old code: inside
an area, the same flow reading ends the doubt before the solve. It takes a tie, whose far flow arrives later in the attempt. In a sweep of 24 small
cases, 11 of those in which the branch was a tie showed it, for one version, and no other did.

That line is fixed. The check compares the finished state with the unfiltered frame, for live versions, past states and `gridtwin estimate`.
It cannot verify an `inferred` analog value, which would take a second estimator. For a tie's far flow it relies on the neighbour's record.

It counts what it withholds, and the instances fail on any such count, so that it hides no upstream fault. That count at once showed a fault of the check
itself: in 46 of 2,000 instances it had withheld up to 241 values. In a burst of noise the frame's quantity is disputed, and the burst filter
rightly stands in its last clean reading for up to 5 s. A disputed quantity now counts as read.

## Sigmas (`confirmation.py`)

A NumPy prototype was fitted on seeds from 460000, and judged on 2,000 from 500000:

| | Release 0.4.0 | Prototype |
|---|---|---|
| Instances with a wrong answer | 29 | 21 |
| Instances with any false value | 759 | 179 |
| Share of false values | 4.0e-5 | 1.9e-5 |
| Coverage, % | 98.41 | 98.21 |

Covering rejected readings had mended nothing there, nor had covering a neighbour's step at each old reading. The kernel differs from it as follows.

**The own reading.** The prototype covered the distance less 4 sensor sigmas. That leaves a tap unnoticed which moves the only voltage reading behind
it by 4.5 sigmas: 0.9975 ± 0.0016 pu for 0.9751. Beyond a limit, the whole distance is now covered. A limit of 3 sigmas widened sigmas on clean
data, so that about 40 comparisons with the reference failed, and requiring 0.01 pu or 5 MW too hardly helped. It is 4 for voltages and 5 for powers. Among
the 9,241 voltages of one clean case, noise alone moved one reading by 4.65 sigmas, further than that tap does. No rule can tell the two apart.
A flow's misfit also widens its far end and its buses' injections if they have no reading, because they are sums of it (461498).

**The held doubt.** 320 unused seeds from 700000, which have 3 lasting false values in each row. The last two rows also pass misfits on.

| Share of the largest sigma that is held | Instances with any false value | Coverage, % | 460814 | 460624 |
|---|---|---|---|---|
| 0.25 | 31 | 98.35 | Fails | Fails |
| 0.6 | 26 | 98.05 | Holds | Fails |
| **0.25, and 0.8 for readings over 5 s old** | 27 | 98.17 | Holds | Holds, once a flow's far end gets its floor |

A value is false only if it was not true in the last 5 s, so a younger reading vouches for it and an older one does not. These listed seeds are of the
held-out networks, and were looked at in detail; only the unused ones say anything about other cases.

**Checkpoints.** Storing every cell with a widened sigma took 0.43 MB for each version of `normal.toml`, and 1.2 MB in a storm. Only the doubts over 5 MW
or 0.01 pu are stored now, a median of 37 kB in the storm. The version's state stands in for the rest. Its widened sigmas also enter the new worker's lag term, so they
decay over seconds instead of ending with the next reading. The new data are sections after the content of format 1, not a format 2, because workers
were then upgraded before history nodes, and those of 0.4.0 refuse another format. `cluster restart` has since [reversed that order](incarnations.md#independent-check).

**Past states** get the two rules that need no history. The other two would widen every value that a late reading revises, and the
[test against the surrounding versions](past-states.md) is their stronger form. That test had three gaps:

- It exempted a measured value that fits all readings nearby. But a fused reading can mix sensors from both sides of a step (461236), and a noisy one
  fits anything (460418). The exemption now ends partway through a step, and where the reading is nearer to an adjacent version.
- An exact zero "stood or fell with its position", also where flows had shown an opening without its end (700279).
- Outside the estimated part, a trip moved flows by more than their sigmas (E14). They now cover the next version where it differs by under 5 MW.
  That needs no estimate of the whole grid, which had taken 7 to 9 CPU-seconds. It needs a later version, so a query of the last instant lacks it.

## Status doubts (`status_latch.py`)

| Option | Result |
|---|---|
| Latch every contradicted status until a flow confirms it | Not built. A pending search marks hundreds of breakers, and an idle or unmetered one would stay unknown for ever. |
| Hold each doubt outside such regions until all readings nearby are newer | 7 tests failed: after a load stopped, a correct breaker stayed unknown for one more scan |
| Hold only openings and refuted closings that way | A brief refutation among scans of 40 s still withheld a correct breaker for a scan |
| Let any zero reading of the branch confirm an opening | 461942 failed: the readings of an idle branch had been there when the doubt arose |
| **Hold openings until later readings, and settled doubts while no bus is live** | X57, 461638 and 461942 hold |

A doubt is settled once the area's own voltage readings at the branch are newer than it. The old timer needed both buses' readings, which a tie lacks.
This deleted `_track_voltage_conflict`, two fields of a branch end and their encoding in `refuted_at_us`, which is still read from old checkpoints.
`_track_refutation` and `is_doubted` stay, because the solve depends on them. A doubted `closed` beside a live bus is shown again as soon as the
estimator accepts it.

**Flush intervals (N204).** A checkpoint has the measured intervals over 350 ms, so a storm stores none. A gateway without a record counts as prompt until its
next flush, which can only withhold. That also covers a checkpoint of 0.4.0 and a gateway that changes its area. On a real cluster, the reproduction with a worker's
failover still failed twice, but before the failover. The advance across a stall of the estimator counts as a flush interval, and the start has such stalls.
With that advance ignored, both variants held in one run. Under attempts that are steadily slow, the interval still grows with them, as before.

## What nothing checks (`unchecked.py`)

Stuck statuses on an unmetered parallel line, or any status in a dead island, fit a fault-free grid within 0.0 sigma. Such positions get the flag `critical`.
In five instances that show a wrong position (330072, 460222, 460362, 461578 and 17), all 427 positions that had never been true carried it.
In the storm, 3.3% of the positions and 2.1% of the buses do. A far end's status checks nothing, since both ends of E3's line are stuck. The flag is
conservative: it ignores a backup gateway's status and an inferred flow. A zero injection that nothing checks (E8) has no flag of its own, because a
constraint's redundancy is below the rounding error; the flows that follow from it have one only if their sensors are critical.

An energization had no field for flags. They and the age travel in the upper bytes of its reason, which the decoders of 0.4.0 drop.

## Cost

All checks together take 37 of 665 ms, or 5.6%, of an attempt in a replay of the storm, on a busy machine. That is no less than the prototype of the sigmas alone, with four checks instead of one.
Six passes over the same cells remain, each with a call from Python; fusing them with `labels.py` is the next gain.

## Results

The 2,000 instances from 460000. The last column also has other fixes of the same release, such as that for exact zeros.

| | 0.4.0 | Label rules and the first kernel | All checks |
|---|---|---|---|
| Instances with a wrong answer | 32 | 27 | 18, all among those 32 |
| Instances with any false value | | 165 | 142 |
| Coverage of all values; mean of the instances, % | | 98.12; 97.61 | 97.90; 97.35 |

Of the twelve seeds whose cause is time or history, 460593 remains, and so does E1's 300050. Each has a false value for 1.2 s:

- In 460593 a tap moves with a stuck sensor just before an outage. When the gateways return, a flow's own reading is 10 s old, and the search places the change elsewhere.
- In 300050 the estimator starts after a load step of 38%, and puts it at the neighbouring bus. The right bus's old reading fits, and 6 sigmas cover only 30%.

Neither is undecidable. A rule for each would be a special case, and withholding every old reading near an earlier doubt would cost the coverage that is left.

Two faults had been seen once each. Eight past states of a replayed `field_pegase` (seed 7411) did not repeat an injection of 0 for -46 MW, but three had other errors:
a true opening that appears too early, probably by its gateway's clock; the `open` statuses of a restarted gateway, which were `critical`; and, without any
version as a base, four values, of which one was 8 MW off. A gateway with all powers reversed on ACTIVSg2000 gave a false Q for 1.15 s in 1 of 8 instances.

## Changed tests

| Test | Change | Reason |
|---|---|---|
| `test_reused_variances_follow_losses_of_sensors_and_trips` | Runs without the history of sigmas | It compares live sigmas just after a trip with a single estimate's, which has no earlier value to cover |
| `test_case9241pegase_on_four_workers_equals_the_reference` | Expects a fifth of the distance as the sigma of a voltage whose reading is over 4 sigmas off | One such reading is noise, and equals a wrong tap |
| `test_a_scanned_reading_loses_weight_once_its_gateway_has_expired` | Declares its scans, and compares a flow instead of an injection | Its frame was impossible for its sensors, and an old injection now has 5% anyway |
| The expected failure of E3 (330072) | Replaced in `test_undecidable_faults.py`: every wrong position must be `critical` | Undecidable |
| Those of X17, X57, E6, E14 and E16's false value | Became tests, with the same inputs and assertions or stricter ones | |
| `test_commands_print_labelled_answers` | Expects `open (observed, critical)` | Nothing checks one end of a line that is open at both |
| Those of H10, S27 and E19 | Strict | They are deterministic |

## Independent check

On a cluster of separate processes, the doubt about stuck statuses held through a blackout, a worker's failover, a model change, silent gateways and a restart
of all log nodes, sequencers and workers. The past states of the blackout and of the model change had it too.

In 23 of 200 random timelines of the ring, a version showed a wrong status as `observed` after an earlier one had withheld it, for up to 20 s:

| Cause | Change |
|---|---|
| At a bus without a voltage sensor, a doubt settled only after 5 s, so an earlier blackout ended it | It also settles once all readings nearby are later |
| A restoration ended it, because one bus was live and the other was inferred live through the doubted breaker. The silence of the gateway that had raised it did the same. | It ends only if a meter checks the position, or both buses' own readings fit the report |

None of the 200 remains. Also waiting for later readings nearby before a `closed` is released failed 7 tests, in which a correct breaker stayed unknown for one more scan.
The cost is that a settled doubt about an unmetered tie lasts until its status changes, if the far bus has no sensor.

**Tests.** The expected failures of E4 (seed 17) and E8 (seed 21) had been removed as undecidable. Seed 17 [has no twin](gateway-disputes.md#twins), and E8's twin was
shown for another grid, so both are restored, and strict. The other changes keep their seeds and limits. Seed 5 of `synthetic120` passed in 0.4.0, and is now an expected
failure of coverage.
