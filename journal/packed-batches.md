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
