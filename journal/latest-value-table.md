# The latest-value table

## Problem

Three replicas each apply 20M readings/s between the shards, and build 300 frames 20 times per second on the path that
freshness measures. The frames must not depend on arrival order.

Measurements are from `experiments/measure_table.py` on one of four storm shards (4.1M readings/s, 350,000 sensors), on
a busy shared machine where the same code varied by a factor of 1.6 between runs.

## Readings after the as-of time

| Option | Result |
|---|---|
| Keep each sensor's highest event time | Refuted on paper: a gateway that is 200 ms fast never has a value at the as-of time. |
| Two slots per sensor | Not built: the busiest sensors report thousands of times per second. |
| A lagging base table, copied and overlaid for each request | Not built: any as-of time would work, but each reading would be scanned about six times. |
| Copy waiting readings into per-area arrays | Not built: a copy and a compaction per request. |
| **References to waiting batches, and an as-of time per area** | Chosen. Nothing is copied. A serving replica scans a batch about three times and applies each reading once. |

The price is that an area's as-of time cannot go back. Workers are out of step with each other, but one area has one
worker, so that is rare and such a request is declined. A replica that is not asked for an area trails by 1 s and applies
whole batches, in one scan: 0.04 to 0.06 cores. A first request then applies that second.

## Future readings

A marked reading cannot simply wait: a gateway one hour fast would hold an hour of entries in memory, and would then
displace good readings for another hour. Marked readings therefore never enter a slot.

A gateway can send a marked reading again after its clock was corrected, and that copy has no mark. It replaces the
sensor's older reading, so the frame stays the same only if both are distrusted.

| What a sensor remembers | Result |
|---|---|
| The latest marked time, distrusting the 5 s before it | Broke P2: a copy of a marked reading more than 5 s earlier was used |
| The earliest and the latest marked time | Refuted on paper: one reading dated 2100 and one ordinary mark would disable the sensor for good |
| Every marked time | Unbounded: a busy gateway that is one hour fast marks a billion readings before the first is due |
| **Four intervals** | Chosen. Gaps of at most 5 s, and gaps before the as-of time, are closed without changing any frame, so an episode of a fast clock is one interval. A fifth interval closes the shortest gap, which can only add distrust. |

## Change times and chatter

The estimator needs the first report of the present position, and a list of runs is not order-independent: a late
`open` splits a run of `closed` at a point that the run no longer knows. The newest n reports are order-independent, but
cover 80 ms for a busy sensor. A ring of time buckets forgets the previous position of an on-change sensor, so each
integrity report would look like a change. The table keeps the newest 12 *non-empty* buckets of 0.52 s, with the first
and last report of each position. Minima and maxima commute.

## Speed

| Change | Cores for a serving replica's frames |
|---|---|
| First version | 0.42 |
| No reference counting in the inner kernels, and an insertion sort in the vote | 0.34, on a quieter machine; validation, unchanged, fell by as much |
| Branch-free selection loops; one-pass fusion with a chi-square test; noise estimation added | 0.34 |

I guessed that reference counting and then branch mispredictions dominated, and both guesses were wrong: applying
readings did not get measurably faster. With warm caches the selection takes 2.6 ns per scan and the update 9 ns per
reading, but in the real access pattern the total is about 28 ns. The rest is probably cache misses: a quiet
gateway's batch has a dozen readings, and a chain of five dependent loads. One-pass fusion did gain (0.10 to 0.065 cores), which paid for the noise
estimation.

With [packed batches](packed-batches.md) a table decodes one reading of each run. Collecting the due readings of many batches and
storing them in one loop lets the cache misses overlap: a serving table at 20 frames/s went from 78 and 113 to 67 and 68
thousandths of a core, in two runs side by side. Of the rest, a third is those misses and a third is decoding.
Prefetching each slot as its reading is collected, and the first 768 bytes of the batch after next, gained a further 16% for a
replica without requests and 7% for a serving one (four pairs that shared one core).
