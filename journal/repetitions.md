# Retracting repetitions after a crash

## Problem

The client repeats each on-change position every 9 s. A trip that is reported late makes the repetitions since then false, and the client retracts each with a conflict
([J7](bugs/J7-repetition-after-loss.md)). Release 0.4.0 saved its record of them only in `close`. After SIGKILL on a real cluster, one late trip was listed as three events (Z50).

## Options

| Option | Why not |
|---|---|
| Mark repetitions on the wire, and retract them when they are read | This was the plan. A reader looks back 16 s, which is why repetitions exist, and false ones continue for as long as the report is late. A past state 50 s after the trip sees the false repetition and not the report. Also, all eight quality bits are in use, and compaction keeps no batch header. |
| Mark them in the low bits of the event time, and let the node retract them | A real report can have those bits. The node would store readings that nobody sent, and would miss repetitions that are still in the spool. |
| Repeat only at fixed times, and retract at all of them | It stores conflicts at times when the gateway was down |
| An unsynced append | A power loss takes exactly the last repetitions |
| **Sync them before they are sent** | Chosen |

Release 0.4.0 had rejected that for two reasons, and both could be removed.

- **Size.** It wrote 32 entries of 70 bytes for each breaker. Most positions are repeated together, so the file now lists each set of times once: 1.4 kB for 44 breakers
  after two or three repetitions.
- **Delay.** Only the repetitions wait, and they are dated 1 s back anyway. After 0.5 s they are sent unsaved, because the live positions matter more than this case.

A crash can now lose a repetition that is saved. Its retraction alone would then be a reading that confirms the new position, so a retraction sends both values.

With the same SIGKILL, the trip is one event. Tests: tests/ingest/test_client_claims.py.

## Cost

One synced write of at least 4 KiB every 9 s, for a gateway with a spool and on-change positions. `repetitions.json` stays. Without a spool, or with a disk that takes over
0.5 s, a crash still loses the record.
