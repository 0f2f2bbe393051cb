# V13: Older scans turned an open line back to closed

**Found by** an independent, model-run test of the live estimate. With 10 s scans, a line whose ends had both reported open
was `closed` again after 5 s, with its old flow as `observed`.

**Cause.** A frame shows an operation for 5 s, and a scanned reading counts for up to 63 s. Afterwards the older readings
passed as newer.

**Fix.** `estimation/network/operations.py` remembers each operation for as long as any reading counts, also after its report
has expired. An operation starts a search where sensors are slow. The alignment widens the older readings by the shared error
of the operation's size, and those of a part that it has cut off by their whole value. Such a part is not shown live on older
readings. Checkpoints carry the times into failovers and past states, and `gridtwin estimate` finds them in earlier frames.

**Failed attempts.**

- A longer memory alone left every other flow of the ring false: without a residual no search started, and 40 readings with the same
  error averaged their sigma down to a sixth.
- The widened readings then seemed to confirm a false opening. One gateway's report is now tested against the raw reading.
- Random switching on a ring of ten buses showed that a feeder's older scans still refuted an opening at one end, that a flow's drop
  put a later closing in doubt, and that a dead tie stayed doubted because no area knew the far bus to be dead.

**Test.** `tests/estimation/test_reported_changes.py`.

**Cost.** In random switching with correct telemetry, 0 of 100 sequences had a false value or a wrong position. Speed: not
measured.
