# What the fixes of 0.6.0 cost

`gridtwin bench SCENARIO --seed N --skip-compaction --read-back-fraction 0.02`, with every check, on a 32-core virtual machine that ran nothing else. Release 0.5.0 and
68da1402 alternated, with the unused seeds 61101 to 61103. Each run had the storm and then `field_pegase`, so the host wait covers both.

**The host severely disturbed the first two pairs,** with waits of 914 to 1,664 s. They show behaviour on a starved machine, and no difference in speed.

| | 0.5.0 | 68da1402 |
|---|---|---|
| Host wait, s | 1,161; 1,664; 80 | 914; 1,201; 16 |
| Storm: freshness p50, ms | 4,099; 5,807; 206 | 1,546; 3,496; 246 |
| p99, ms | never; never; 420 | 2,726; 17,523; 741 |
| Server cores, without N-1's 0.3 to 0.5 | 11.5; 10.9; 13.3 | 12.8; 11.4; 14.6 |
| Coverage, % | 97.4; 99.0; 99.9 | 99.2; 90.0; 99.9 |
| Error ratio | 70; 42; 1.37 | 1.11; 68; 1.47 |
| Violations | 0; 0; 0 | 0; 0; 0 |
| `field_pegase`: violations | 21; 23; 3 | 7; 2; 2 |
| Longest false value, s | 3.6; 3.0; 1.9 | 1.2; 0.9; 2.2 |
| Longest wrong breaker, s | 6.6; 4.6; 4.5 | 3.2; 2.3; 4.6 |
| Coverage, % | 91.5; 73.5; 93.2 | 71.4; 42.9; 91.3 |
| Server cores | 5.7; 5.7; 5.2 | 5.8; 5.8; 5.5 |

In the one usable pair, the storm took 1.3 more cores and its p99 was 320 ms later. One pair cannot tell that from the spread between runs, and it was not traced.
On a starved machine, [withholding](bugs/N210-late-searches.md) trades most of `field_pegase`'s violations for 20 to 30 points of coverage. It still violates P5 in each of these runs.

One more run of each, of acf32992 alone, with seed 61104 on another such machine and a host wait of 55 s for both:

| | p50 / p99, ms | Server cores | Coverage, % | Error ratio | Violations |
|---|---|---|---|---|---|
| Storm | 196 / 355 | 14.5 | 99.8 | 1.07 | 0 |
| `field_pegase` | 1,039 / never | 5.5 | 64.9 | 7.6 | 0 |

So `field_pegase` can lose a third of its values without a severely disturbed host too. That run was not traced, and has no run of 0.5.0 beside it.

## The storm again, traced

Three more alternating pairs, of 0.5.0 and 9e68dd53, with the seeds 62001 to 62003 and without the checks of accuracy, show **no cost in the storm**.
[where-the-time-goes](where-the-time-goes.md) has the phases.

| | 0.5.0 | 9e68dd53 |
|---|---|---|
| Host wait, s | 92 (disturbed); 16; 13 | 12; 3; 9 |
| p50, ms | 315; 248; 225 | 246; 234; 227 |
| p99, ms | 1,641; 416; 351 | 388; 384; 412 |
| Server cores, without N-1 | 15.4; 15.6; 14.7 | 15.4; 15.4; 15.1 |

## After the speed work

[The manual](../docs/performance.md) has three more pairs, of 0.5.0 and `abdad3b9`, with the seeds 62011 to 62013. `field_pegase` had 0, 4 and 10 violations for 10, 33 and 10, and paid 1.7, 13.0 and 0.6 points of coverage.
Its two remaining errors (K713) are in both releases with the same seed, so they are the next to trace: `q_flow_mvar` of branch index 118 from 10.5 s with seed 62012, and `cb-11825` from 17.2 s with seed 62013.
