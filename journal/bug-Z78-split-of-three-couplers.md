# Z78: a what-if misstates the split of three couplers

**Found.** An independent, model-run test of the what-if fixes. After the loss of one of three parallel couplers, or of one in a ring, the others' flows were up to 17 MW off,
without a warning. Before the fixes of Z43 and Z61, they were up to 54 MW off.

**Cause.** Not isolated. A coupler has no impedance in the model, so its share is derived from the published flows.

**Open.** No fix has been tried.

**Test.** `test_the_loss_of_one_of_three_couplers_keeps_the_split_of_the_others`, in tests/known_bugs.
