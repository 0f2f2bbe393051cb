# Compaction that can be inverted

## Problem

A raw reading takes 10 to 12 bytes, and the target is 6, in a format that other tools can open. No answer may change for
any cut, and a cut can end in the middle of a segment.

## What to keep

| Option | Verdict |
|---|---|
| One copy of each reading, with its stream offset | Refuted: copies lie at A:100 and B:50, and a version's cut includes only the discarded one |
| One copy, with the first version that contained any | Correct, but compaction then needs every manifest and all streams of a time range, and history needs a second reader |
| Every copy, with its batch; rebuild the entries on reading | Chosen. Duplicates cost their full size, about 7% in the storm scenario. |

Because entries are rebuilt, frames, raw reads, catch-up and repair have one code path, a segment is compacted on its own,
and the result is verified against the original before the raw file is deleted.

A reading's batch is stored as the distance from the gateway's first batch that is not older than it. That costs 0.06 bytes
in the storm and nothing on a normal day. Batch headers go in a compressed block between the last row group and the footer,
which Parquet readers skip.

## Encodings

Bytes per reading for one 64 MiB segment of simulated traffic, sorted by sensor and time, from
`experiments/measure_compaction.py`:

| | Storm | Normal day | Backlog |
|---|---|---|---|
| Raw, without padding | 10.21 | 11.81 | 10.03 |
| **Delta times, byte-plane values, zstd 3** | **4.22** | **4.87** | **3.36** |
| with zstd 1 | 4.28 | 4.95 | 3.39 |
| with zstd 9 (10 to 40% more CPU) | 4.13 | 4.60 | 3.22 |
| with byte-plane times | 4.75 | 5.50 | 4.09 |
| with plain values | 4.80 | 5.55 | 4.03 |

Values take 2.8 to 2.9 bytes, which is their noise. The `sensor_id` column is only for outside readers and costs 0.11.

The simulator's timestamps are regular, and that flatters these figures. With 0.4 ms of random jitter the normal day takes
**6.10** bytes, and 6.44 with times that are random within a flush. Each block of deltas contains a jump back to the next
sensor's first reading, which widens all its values to about 25 bits; byte planes do no better (6.12 and 6.42). A column of
per-sensor differences might, but outside readers would then have no timestamps. A benchmark of a 4,000-bus grid, with
restarts that cut segments short, measured 5.47 bytes.

The prototype measured 4.0 and 5.4 bytes for the same encoding, 6.7 and 8.5 for Parquet's default dictionaries, and 3.4 and
3.7 for blosc2, which pandas and DuckDB cannot open.

## Speed

On a busy shared machine, a storm segment of 6.6M readings takes 2.1 s of CPU to compact and verify, so keeping up with the
storm needs about 6 cores. It takes 0.36 s to expand in full, and 14 ms for three areas. Expansion first took 0.63 s; it
created a Numba view for each reading, and called `searchsorted`. Both were replaced together.

That is still much slower than reading a raw segment, so compaction waits 5 minutes by default, which keeps the most
queried history raw. On a disk that is half full it waits 10 s.

Parquet's page checksums cover neither page headers nor the footer, and the rebuilding kernel does not check indexes.
So each row group has a checksum of its decoded columns instead; the tests flip bits throughout a file.

## Row groups for past states

In format 1 a row group held all readings of some gateways, so a past state decoded every segment that its 24 s touch:
7 core-seconds a shard in the storm. It needs only each sensor's newest reading. Format 2 divides a segment into periods. A
reading that a newer one replaces within its period goes to that period's row groups, and the others share row groups.
Breaker reports have their own, which also makes breaker events cheap. The index records for each row group the time by
which all of its rows are replaced, so the reader knows nothing about periods. Nothing is stored twice.

| Readings in a period | Storm, 14M readings: bytes each | Rows decoded | Normal day, 8.6M: bytes each | Rows decoded |
|---|---|---|---|---|
| Undivided | 3.76 | 14.3M | 4.81 | 8.6M |
| 3M | 4.44 | 3.9M | 5.28 | 4.6M |
| 1.5M | 4.74 | 2.4M | 5.52 | 2.2M |
| 0.75M | 5.26 | 1.9M | | |

The bytes go to event times, whose runs get shorter, and to the `sensor_id` dictionary of each row group. A period has 12
readings per sensor, and live readings that would need over 4 s for that are not divided, since a normal day has little
room below 6 bytes. Whole shards then take 4.96 bytes in the storm and 5.13 on a normal day, and a storm query 0.7 to 1.1
core-seconds (busy machine). Parquet decoding is 40% of that, half of it the delta-encoded times.

Keeping the scanner's summary in the file was the other candidate. It adds 1.3 bytes, and T's own period would still
decode whole segments. Plain time slices need no rule about replacement, but decode 30M rows a shard instead of about 13M.
Neither was built.

## Index

Segments are indexed in SQLite by the bit length of their time span and their start, so an overlap query is one range
scan for each length, and one week-long entry does not slow the others. With 100, 10,000 and 100,000 segments, opening the
store took 2 to 3 ms and a lookup 0.5 to 0.7 ms. A restart also reads the unsealed files: 1.8 s for the worst case of nine
full ones. Segments are limited in bytes, not only in time: a 60 s block of the storm would hold 1.2 billion readings.

## Memory

No storm had lasted the 300 s after which compaction starts. The first that did (450 s at 5M readings/s, quiet machine) took the
log nodes from 6.8 to 14.3 GiB and the cluster to 23.6, because all twelve started a compactor of 350 to 500 MB at once.
Smaller segments would shrink each compactor, but not their number, and cost bytes per reading. Nodes that share a data
directory now share four slots, held as file locks so that a crash releases them.

## No longer the default

Packing took away most of what compaction was for. In a storm it turned 5.2 bytes into 4.96, and format 3 is smaller than either. To keep up it would
have added 300 MB/s of writes, 600 of reads and 6 cores; forced to start early, it added 26 and 54 MB/s to one shard and fell behind. No storm benchmark had
seen this, because all ended before 300 s.

A normal day is different. A batch has 33 readings, mostly of different sensors, so a reading as written takes 8.6 bytes against 5.1 in Parquet: 2 for the batch's header, 2.8 for
the value, 1.7 for the time and 0.7 for the record's padding. No coding of single batches can reach 6. So the choice is between 40% of the space and 0.6 cores with twice the
writes. It stays as `log.compaction`, off by default, because it would also run in a storm. Compacting only the segments above 6 bytes a reading would get both, and was not built.

Segments now reach the archive raw, so `gridtwin log convert` makes Parquet from those.
