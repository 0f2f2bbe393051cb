# The remaining wrong answers of `field_pegase.toml --seed 2201`

[Lasting faults](lasting-faults.md) continues this note, and fixes most of what is open here.

**Problem.** E29 had two wrong positions of about 6 s, and four false values without a known cause. Each was traced in `benchmarks.replay.scenario`, with `--interval-ms 220 --worker-count 4`,
by recording every conclusion and the costs of its rivals. Which values are false depends on the order of the searches, so this replay has two that an earlier one lacked, and lacks one.

## Causes

| Wrong answer | Cause | State |
|---|---|---|
| cb-14249 closed for 6.3 s on a cluster | Its opening moves two readings by 4.6 sigma, so it is decidable. Searches scored it 7.7 above the best explanation, within the margin of 12. But it only *adds* a hypothesis, so it was dropped as a wider form of the best one. Counting every added position as a rival fixes it, but breaks three tests: two correct breakers stay unknown after loads stop, an unreported line's sigma grows too wide, and case9241pegase in 72 areas leaves the reference by over 0.1 sigma. | Open |
| Bus 7230, 429 MW for 349, 1.3 s from 18.26 s | Two meters only check each other. Their rivalry was scored before a challenge elsewhere improved the best explanation by 11.8, which left it outside the margin. Scored again, it is 1.1 behind. | Fixed |
| Branch 9782, -24 Mvar for -6, 1.05 s from 18.93 s | A swapped sensor had been rejected for seconds. A step nearby made its reading count as obsolete, and such a reading is discarded only until the next report. | Fixed |
| Branch 13358, 289 MW for 561, 1.2 s from 5.39 s | A meter halves. The first search, 0.2 s later, finds no fault. The next is due at once and finds it, but waits 0.74 s. Without a residual, a late search withholds nothing. | Open |
| Branch 3648, 9 Mvar for 29, 1.6 s from 25.83 s | Two Q sensors are swapped, with scans 7.2 s apart, just after a tap step nearby. A tap and an impedance explain them, and the search does not score the swap. From another start it does, and wins by 2.5. The next search waits 1.2 s. | Open |
| Branch 6743 and bus 3525, 21 Mvar for 11, up to 2.7 s from 27.07 s | A Q meter reads double until 25.1 s, and is next scanned at about 29.6 s. No search blames it. The value is as wrong before, but wider sigmas cover it until they narrow from 2.3 to 1.3. | Open; no twin was sought |
| Branch 14919, 4 Mvar for 22, up to 1.7 s from 15.69 s | A line trips behind a gateway that is frozen with noise and scanned every 7.8 s. A shunt explains the first readings. From another start, the gateway is disputed at 13.6 s, but the next search does not renew that. | Open |
| cb-14006 closed for 5.7 s | Its gateway is frozen, and the trip moves none of the 602 readings within three hops by over 0.09 sigma. | Open |

**cb-14006 is not formally undecidable,** and [was decidable](stalled-gateways.md). The same history without this trip fits the readings, and the published position is right in it. But that history keeps the scenario's other faults,
and a twin may have none. The checker still counts it.

Bus 7230's reading was 25% too high from 5 s on. From 7 s it had a sigma of 70 MW instead of 4.5, until its next report at 17.8 s. By then its step was forgotten, which had told the two meters apart.

## Changes

- **Another position is always a rival** (`_is_widened`). It replaces a branch's equations instead of loosening them. Its breakers become unknown.
- **A challenge that changes the best explanation** applies the earlier substitutions to the new one (`_rebase_rivals`). On the recorded search, that takes 173 solves for 160.
- **An established bad sensor stays discarded** after its next report, for as long as a plausible explanation suspects it.

Each has a test that fails without it. On 100 held-out instances from seed 730000, the three together change no failure: 686 false values and 12 coverages under 95%, before and after.
Their gains were not measured one by one. The whole replay has 4 lasting false values for 7, and the same two wrong ends of cb-14006.
They are at branches 13358 and 6743, and at a bus of the latter; branch 3648 may have passed by chance. That replay ran before a fault that is only a rival was kept established. No cluster ran the changes.

**Not adopted:** renewing an existing dispute without the delay of a new one, for branch 14919. Together with the first change, 40 instances with a frozen gateway (from seed 720000) had
the same five wrong answers, and one lost 7% of its coverage.

## What remains

- Areas wait 0.7 to 1.6 s for a search, so any wrong conclusion outlasts the 1 s that a false value may.
- Replays that start cold at 12 or 18 s, among existing faults, have 9 and 15 lasting false values, of up to 3.6 s. Those that were looked up are beside reversed or misscaled meters, whose steps such a start never sees.

## A gap in the twins

`benchmarks.replay.twins` had begun to accept an invented value if it was right in the twin. But a twin is fitted to the published values, and fits any value that no reading determines.
So an invented value alone was always "undecidable". The twin's readings must now determine it too (`test_twins.py`). Seeds 17 and 21 still pass.
