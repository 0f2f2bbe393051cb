# C4: a paused virtual machine flagged the readings of right clocks

**Found.** An independent, model-run test of the core. After three pauses of 4 s, about 500 of 31,000 readings were
flagged.

**Cause.** The machine's monotonic clock stood still, so on resuming its cluster clock was behind until the next
periodic sample. The batches in its sockets looked like the future.

**Fix.** A batch that is over 1 s ahead waits for a round of samples that starts after its arrival, and is then judged
at its arrival time. Without a majority it is refused. A gateway's verified lead is remembered, so a lasting wrong clock
costs one round. The Welcome's time is verified likewise if the Hello's differs.

**Test.** tests/ingest/test_clock_verdicts.py, the three tests with `clock_sources`.

**Cost.** Such batches wait for one round: up to 1 s for each group of sources with a hung one. While fewer than two
sources answer, they are refused.
