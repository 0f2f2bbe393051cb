# J21: later clock steps flagged earlier late readings

**Found.** An independent, model-run test of the gateway fixes.
Small steps of 1.2 s in total flagged 48 of 48 reports from before them.

**Cause.** Since 4826c17, a late reading was judged by its period's latest offset.

**Fix.** Within its batch's period, it has the batch's offset.

**Test.** tests/ingest/test_clock_offsets.py.

**Cost.** None known.
