# J23: two restarts voided acknowledged readings

**Found.** An independent, model-run test of the gateway fixes.
With a spool over 4 MiB, 23 stored good readings became flagged.

**Cause.** `clock.json` was not written when a period reached a later segment, so the period was dropped with its first.

**Fix.** Every change is written.

**Test.** tests/ingest/test_clock_offsets.py.

**Cost.** More synced writes while spooling; not measured.
