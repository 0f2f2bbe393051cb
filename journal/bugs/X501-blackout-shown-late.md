# X501: a large blackout raised its alarms after 10 s, and kept returning to unknown

**Found by** an independent, model-run test at full size: 40% of 38,000 buses black out, and all telemetry is correct.

**Symptom.** The first `loss_of_supply` alarms came after 10 s, the p99 of freshness was 2.8 s, and up to 41% of the voltages were unknown.

**Causes.** A replay (`benchmarks.replay.scenario`) showed three, which fed each other.

1. One bus that reads live made its whole island `DISPUTED`. The reading was noise: 6.6 sigma in a power at a bus without a voltage sensor.
   Among 15,255 dead buses, up to 17 had such a reading at once.
2. Between buses that are not `DEAD`, each ended flow is traced through all idle branches, in sweeps over the whole area, for each end and attempt.
   That happened in the first attempt, which has the previous energization, and for as long as the island was disputed. It took 83% of an attempt,
   and put 27,723 correct statuses in doubt.
3. An area with an overdue search made a pocket of every dead bus. Those undecided the ties, which requested the neighbours' searches,
   so about 170 of 300 areas stayed pending. By reading, only the first cause had been suspected; this one was the largest.

**Fix** (`network/dead_islands.py`).

- With 20 dead voltage sensors for each bus that reads live, an island is dead, and only the buses up to the next dead voltages are disputed, across ties too.
  Exact zeros outvote only one bus, because many gateways can fail together. Dead voltages that are older than a voltage's return do not count.
- A part of an area with dead voltages of two gateways is a *witnessed* outage. It starts no doubt about its statuses, and needs no search to stay known.
  Exact zeros still need one search first; until then they are `reported_dead`, which raises the alarm.
- The trace of an ended flow visits each bus once.

The components' record gained five bytes. They were taken for padding, but the record grew, so workers of 0.5.0 [cannot take part](C771-workers-of-two-releases.md).

| Replay at full size, seed 5104, first 6 s | Before | After |
|---|---|---|
| Dead buses shown as de-energized, worst version | 78 of 15,255 | 15,153 |
| Unknown breakers, worst version | 37,107 | 1,490 |
| CPU time of an attempt, all areas, beside other load (180 ms before the blackout) | 1,600 to 4,900 ms | 200 to 430 ms |

On a cluster at full size, with an unused seed and beside other load, 10,500 of 11,310 alarms were listed 3 s after the blackout, in samples 1 s apart. One second of that is the on-delay.
From 5 s on, at most 0.2% of the voltages were unknown, and the sampled versions were 0.2 to 0.4 s old. The workers used about 5 cores instead of 2.5 throughout; that was not traced.
The alarm evaluator was not the cause (K62): raising, encoding and planning 5,563 alarms takes 0.12 s of CPU time, and the list was at most 1.7 s old in those samples.

**Rejected.** Disputing the area's whole component costs 130 buses for each outlier. Requiring two live readings leaves a frozen gateway, which is likely in a blackout.
Without the ratio, two failed voltage transformers could show a small live island as dead.

**Test.** `tests/estimation/test_blackouts.py`.

**X701 (fixed within an area).** The new test showed an older error. After a closing that no status reports, the first scanned voltage ended the outage for one version.
Then the older scan of an adjacent bus refuted the branch between them, and that side was de-energized until its own scans.
Treating the voltage like a reported closing would remove the old zeros, but one spike would then show a dead island as live.
Instead, the age of the restoration now passes across each opening that no status reports, so the older zeros behind it are disputed. Of 18 first scanned buses in the test's chain, 16 then had no false outage.
The two others border another area: one had it for one version, and the other until the next scans. That stays open, because the ties' reports do not reach `resolve_islands`.
The cost: after any restoration on its live side, an island behind an unreported opening is unknown until its voltages are read again. Two smaller chains on a cluster did not show X701, even before the fix.
