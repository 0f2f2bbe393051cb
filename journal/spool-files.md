# The small files of a spool

## Problem

A spool has its records and three or four JSON files. Each had its own reader, and only `gateway.json` had a checksum. Independent,
model-run tests of release 0.4.0 found:

- N203: one changed digit of `clock.json` flagged 30 of 30 spooled readings for good (18 of 242 random flips did).
- N206: a `gateway.json` of 0.3.0 was never rewritten, so it got no checksum, and a damaged copy was never repaired.
- N207: both copies were located from the file's length and shared one checksum at its end. A lost last byte, an added newline or a
  zeroed last sector stopped the client in 105 of 113 cases.
- J51: with a NumPy integer as a time, encoding `clock.json` raised TypeError. Only OSError put the batches back in the queue.

## Options

| Option | Why not |
|---|---|
| `write_checked_json` of the nodes | It detects damage, but has no second copy. A gateway has no replica from which to fetch the meaning of its spooled wire indices. |
| Two files | Twice the syncs, and after a crash between them a reader needs a sequence number to choose |
| SQLite | Its pages have no checksums by default |
| **Two copies in one file, each with its own size and checksum** | Chosen |

A reader searches for the copies' prefix, so it depends on no offset or length. User text cannot imitate the prefix, because JSON escapes
its quotes. The second copy starts at 4,096 bytes: otherwise one sector holds both copies of a small file. Any file that differs from
its canonical bytes is rewritten when it is read, which is the repair and the migration in one rule.

The `clock.json` of 0.4.0 cannot be verified, so it is ignored, and its records keep the verdicts under their own checksums. The first copy
of a 0.4.0 `gateway.json` whose checksum is lost is accepted, as a file of 0.3.0 is; only a second damage could make that wrong.

For J51, times are converted with `operator.index` where they enter the client, and a write requeues its batches after any exception.

## Cost

Each file has at least 4 KiB, which it took on the disk anyway. Release 0.4.0 refuses the new `gateway.json`.

Tests: tests/ingest/test_spool_files.py, and tests/compatibility/test_stored_spools.py with a spool written by each release.
