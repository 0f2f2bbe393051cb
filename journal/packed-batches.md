# Packed batches

## Problem

The storm's 20M readings/s of 10 bytes made three replicas write 650 MB/s. The benchmark machine's disk sustains 300 to
450 MB/s, so [the storm collapsed](baseline.md) once the disk's burst allowance was spent. Compacted Parquet showed that 4.5
bytes are enough, but compaction runs minutes later.

## What the data allows

One second of a quarter-size storm, by the number of readings that one sensor has in one batch:

| Readings in a run | Share of readings | Bits that the values' range needs | Bits that the time steps' range needs |
|---|---|---|---|
| 1 | 21% | | |
| 2 | 9% | 18 | |
| 3 to 8 | 19% | 20 | 3 |
| 9 to 64 | 31% | 20 | 4 |
| More | 21% | 21 | 3 |

The values are mostly noise, so about 20 of their 32 bits cannot be compressed. Times are nearly free within a run.

## Options

Only the last was built; the other sizes are estimates from the table.

| Option | Bytes per reading | Verdict |
|---|---|---|
| The gateway client encodes | As below | It would save the network too, but needs Numba on every gateway, a second wire format for other languages, and a validator for untrusted bit streams |
| A general compressor on each entry | Not estimated | A reader would have to expand a whole entry for one batch |
| A control byte for each reading, as in Gorilla | 5.5 | A run cannot be skipped |
| Runs of every length | 4.8 | Five times as many runs, each with a mispredicted branch |
| **Fixed-width single readings, and runs of four or more** | **5.25**, measured with the 56-byte headers | Chosen |

The receiving node packs after validation, so only trusted data is ever decoded. Each batch keeps its header and decodes
alone, which left the history's byte ranges and the compacted format unchanged. A batch in time order, as `GatewayClient`
and replay send it, is first sorted by sensor.

A run starts with its newest reading. A table needs only the newest analog reading up to its as-of time, so it decodes 40%
of the readings and skips the rest by their fixed width.

## Cost

On a busy shared machine, packing takes 6 to 9 ns per reading, or 0.18 cores in the storm. Decoding everything takes 5 ns per
reading, and decoding for a table 1.4 to 2.2 ns. On the benchmark machine's disk the storm was then acknowledged completely
within 1 s. The log nodes' total CPU did not change measurably (8.4 cores, now with three more nodes for results): bytes were never its main cost.

## Two limits that packing would have broken

- **Rolling upgrades.** A node of release 0.1.0 would read a packed body as rows, outside their bounds. Replicas therefore report
  the record version that they understand, and a node packs only while all members report version 2.
- **Sizes.** A stuck sensor packs to almost nothing, so 64 MiB of segment or 24 MiB of pending data could hold any number of
  readings. An overload test found the second. Both limits count the size before packing.

## Format 3: every series is a run

The storm still wrote 318 MB/s to the log, on a disk that sustains 300 to 450. Bytes per reading of one shard's entries, with batch headers:

| Coding | Storm | With 0.4 ms of jitter | Normal day | ns to encode / decode all / decode for a table, in the storm |
|---|---|---|---|---|
| Format 2 | 5.13 | 6.01 | 8.76 | 6.5 / 3.1 / 1.4 |
| Then zstd −5 / −1 / 1 (prototype) | 5.10 / 5.05 / 4.95 | | | +3 / +3 / +8 to encode |
| Byte planes of differences, zstd 1, without headers (prototype) | 4.78 | | | 21 to encode |
| **Format 3** | **4.46** | **5.26** | **7.87** | 9.7 / 6.2 / 3.8 |
| Each value against the sensor's previous batch (prototype, sizes summed) | 4.22 | 4.93 | | 13 to encode |
| The values' noise alone | 2.58 | | | |

The last coding was not built: a batch would depend on all earlier ones of its stream, while tables, summaries and repair all read
batches alone. I had assumed that this left a single reading at 32 bits. Printing a batch showed otherwise: sensors with adjacent wire
indices often measure one quantity, so a run's newest value takes 25 bits against the run before. That depends on the order of a
gateway's point list, and is worth 0.25 bytes; with unrelated neighbours the field takes up to 35 bits. The rest of a storm reading: older values 1.98,
newest times 0.66, steps 0.54, headers 0.20, wire indices 0.10, counts 0.08.

Estimated and left out: the middle of the range as the reference for long runs (0.01 bytes), a flag for short times in batches that
also have late readings (0.03), and steps as multiples of the shortest, for runs with dropped readings (at most 0.17, and nothing with jitter).

By itself it took one shard from 79.5 to 68.8 MB/s in the storm, and from 14.3 to 12.9 on a normal day. It costs about 0.4 cores in the
storm, calculated from the times above: each run's length now depends on the run before, and format 2 decoded its single readings without a branch.
The disk was the scarcer of the two.

Two traps:

- Numba's cache of a kernel depends only on its own file. After an upgrade from a checkout, the table's cached kernels would have read
  the new bodies as rows. `jit.py` now hashes the format's modules into the stamp of every kernel that imports them.
- The old gate followed the present members, so a spare of an earlier release could join a shard that already had new entries. The
  version that all members once shared now never decreases, and a member below it gets no entries. During an upgrade batches stay unpacked, which
  leaves one encoder.

## Format 4: heads first

Format 3 was chosen for its bytes, and then [eight passes](log-costs.md#cores) decoded every batch. Nearly all want only each run's newest reading, but had to parse the older
ones' shape to find the next run. A third of the runs are long, so that branch was mispredicted too.

One shard of the storm, in ns for each reading, on slower cores than above:

| Coding | Bytes | Encode | Decode the newest / up to a time inside the batch / all |
|---|---|---|---|
| Format 3 | 4.453 | 10 to 13 | 5.5 / 6.8 / 7.9 |
| Heads of a fixed width, and older readings in a stream of their own, all in one loop | 4.456 | 17 | 4.8 / 8.9 / 9.8 |
| **The same in two loops, with a table of the heads' codes** | **4.457** | 14 to 16 | **2.7 / 4.5 / 5.9** |
| That, without steps as multiples of the lowest | 4.56 | The same | |
| Heads in whole bytes (estimate) | 5.1 | | |

The first attempt had no unpredictable branch, and gained little: the rare path's variables pushed the loop's own out of the registers, to 95 instructions for each head. Fixed widths
cost 0.1 bytes, which the multiples return: a periodic sensor that skips a sample no longer widens all of its steps.

A decoder now returns all heads and then the older readings, and can leave rows after the requested time. As in 0.4.0, batches stay unpacked until every member reports the new record version.
In a rolling upgrade of one shard under load, the entries went from format 3 to 1 to 4, every batch was acknowledged, and frames paused for at most 124 ms.
