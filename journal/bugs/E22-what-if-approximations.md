# E22: variants differed from their own simulation

**Found by** an earlier comparison of screened and full variants. 9 of 297 differed, by up to 2.5%. On 70 jobs of 30 outages at 2,500 buses,
12 jobs had a variant that differed in its loss in whole MW, by up to 12 MW.

**Cause.** A variant took the steps that it seemed not to touch from the main cascade.

**Fix.** The screening is gone. **Still open:** `outcome_range` is no bound, and it does not vary the line parameters; with 2% errors in
them, 12 of 60 jobs tripped other lines than the true grid. The version does not publish the level of those errors (E9), and a bound on a
cascade needs a search over all orders of trips. Transients, frequency and real protection are not simulated. Since 0.5.0 a result
[lists the branches near their pickup](../unit-statuses.md#other-parts-of-a-result).

**Test.** `test_a_variant_has_the_outcome_of_a_cascade_on_its_inputs` in tests/whatif/test_study.py. It replaces the two tests of the
screening.

**Cost.** The steps that screening saved; see [what-if](../what-if.md#cost-of-variants).
