# Z50: a trip that was reported after a restart left a false repetition

**Found by** an independent, model-run test of the clients. One trip was listed as open, closed, open.

**Cause.** The [repetitions that a late report retracts](J7-repetition-after-loss.md) were only in memory.

**Fix.** `close` writes them to `repetitions.json` in the spool. The next process reads and deletes the file.

**Open.** After a crash they are lost. Writing the file at every repetition was rejected: it rewrites 32 entries for each breaker every 9 s, and a
live batch would have to wait for the disk. An append-only file has not been tried.

**Test.** tests/ingest/test_client_claims.py, `test_a_trip_that_is_reported_after_a_restart_is_one_change`. The crash is in
tests/known_bugs/test_gateway_clocks.py.

**Cost.** One synced write in `close`.
