# X1: An automatic reclose left false flows

**Found by** an independent, model-run test of the live estimate. With 10 s scans, a trip, a reclose after 0.5 s and a second trip left the
open line `closed, inferred` and 31 old flows `observed` until the next scan. A scan in the dead time of a successful reclose
did the opposite.

**Cause.** The alignment dropped an operation within 0.68 s of the previous one of its branch, and paired operations by
their count instead of their positions.

**Fix.** `estimation/alignment/switching.py` logs the changes of each end with their direction, and infers one that no search
saw. It pairs operations from the latest backwards, so that only readings of another position are advanced. Random sequences
of 2 to 5 changes between two scans then showed more faults of this kind:

- A step that spanned two operations gave one of them a wrong size with a small sigma. Each fit now allows for the others.
- A scan up to 340 ms before a report passed as newer than the operation. The branch's own readings now bound the time, and
  the remaining doubt widens the readings until they are replaced.
- A closing took its size from the opening although other branches had changed meanwhile. Such a pair is now two events.
- The effect of an operation was predicted without the branches that operated later, or that border the same restored part. Its
  event now includes them.
- A few readings without a step refuted an operation altogether. They now only bound its size.
- When one end of an unmeasured line opened, the other end's gateway was taken for frozen, and its next reported change was ignored.
  That suspicion now needs a reading that had to step (`explanations/freezes.py`).

**Failed attempts.** The log alone left 4 of 80 sequences with a false value. Each later batch of 240 new sequences had 3 to 5.
Most of those are fixed; [X18](X18-combined-changes.md) has the rest.

**Test.** `tests/estimation/test_correct_telemetry.py` and `test_switching_sequences.py`.

**Cost.** After several operations, sigmas are wider until the next scan. Speed: not measured.
