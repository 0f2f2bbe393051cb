# J22: a slow spool disk stalled the live feed

**Found.** An independent, model-run test of the gateway fixes.
With syncs of 1.5 s, each reconnect stopped live data for 3 s and opened a gap.

**Cause.** Since 4826c17, `save_samples` synced in the event loop. So did the writes of a new sensor table and of new
addresses.

**Fix.** All three are written in a thread. A spooled batch waits until the samples of its period are written, so that a
crash changes no verdict; other batches do not wait. New records wait for the sensor table, and `close` waits for all.

**Regressions.** An independent, model-run test of that fix found two. J31: after a machine's pause, new claims advanced
`stored_until_us` before its earlier value was written, so a crash made the whole backlog good. That one write blocks again;
it occurs only after a clock has turned wrong. J32: on a slow link, each undecided sample renewed the wait, so nothing was
replayed. A period now waits only for its first end sample and for the deciding one.

**Test.** tests/ingest/test_slow_spool_disk.py.

**Cost.** One call in a thread for each sample. A spooled batch can wait one tick (40 ms) longer than the write.
