# X16: A change in a restored part did not reach the scans of its supply

**Found by** random switching sequences: a generator tripped in a part that had just been joined, and left 13.0 ± 4.3 Mvar for -14.
The plain form is a load that rises by 25 MW on a feeder that was restored a second earlier. The older scans of its supply stayed
`observed`, 36.2 ± 0.4 MW for 62, and the gateway that had shown the step was rejected.

**Cause.** The sensitivities omit a restored part for up to two scan periods. Its steps widened only its own readings.

**Wrong guess.** The expected failure blamed the linearization. The predicted effect on the supplying line was 0, not imprecise.

**Fix.** `estimation/alignment/transfers.py` turns simultaneous steps in such a part, if no report explains them, into a change of the
flows across its border. That is fitted like a reported operation.

**Failed attempt.** Also widening the part's own readings for that change took one instance from a coverage of 1.0 to 0.66.

**Test.** `test_a_load_step_in_a_restored_part_reaches_older_scans_of_its_supply` in `tests/estimation/test_switching_sequences.py`.

**Cost.** That instance (seed 310055) keeps 0.945. [X18](X18-combined-changes.md) has the totals.
