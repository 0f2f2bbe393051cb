# J21: later clock steps flagged earlier late readings

**Found.** An independent, model-run test of the gateway fixes.
Small steps of 1.2 s in total flagged 48 of 48 reports from before them.

**Cause.** Since 4826c17, a late reading was judged by its period's latest offset.

**Fix.** Within its batch's period, it has the batch's offset. A period also records its offset before each small step, so
history that is reported after the steps has the offset of its own time. Such a period is not merged with another.

**Failed attempt.** The first fix recognized the batch's period by identity, which a merge of two periods changes. It passed
its test, but on a cluster two steps of -0.6 s still flagged 48 of 48 reports: a second sample preceded the replay.

**Test.** tests/ingest/test_clock_offsets.py, the tests with `small_steps`.

**Cost.** Up to 256 steps for each period, in memory and in `clock.json`. After those, the batch's offset applies.
