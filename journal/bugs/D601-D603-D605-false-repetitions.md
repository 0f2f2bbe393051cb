# D601, D603, D605: the client repeated a false position

**Found.** An independent, model-run test of `GatewayClient`.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| D601 | After a trip with an unusable time or value, a duplicate of the earlier `closed` was repeated without limit | Dropping a position also dropped its time | The client keeps the time from which a report may be the present position |
| D603 | Of two positions with one time, the one reported last was repeated, which hid the cluster's conflict | An equal time replaced the position | Neither is repeated |
| D605 | A trip that was reported 340 s late left `closed` in past states, and was listed as three operations | Only 32 repetitions were remembered | Older ones move to an archive: one list of 4,096 times, and up to 16 runs for each position |

Raising the 32 was rejected: it costs an object for each position and time, and the file is rewritten every 9 s. The archive's own file is written once in 16 rounds.

**Tests.** tests/ingest/test_reading_buffer.py.

**Cost.** A position with two values for one time is unknown until a later report. `repetition_archive.json` is new in the spool, and grows to about 140 kB by its format.

**Open.** A report that is over 10 hours late, or older than the position's last 16 archived reports, still leaves false repetitions.
