# Z16: `existing_violations` gave a lower bound as the loading

**Found by** an independent, model-run test of the what-if fixes.
A line at 165% was given as 108.1, `inferred`. One at 114%, with a bound of 90%, was new after an unrelated action.

**Cause.** Z5's fix had no field for a bound, and used the base case only where the bound exceeded 100%.

**Fix.** `is_lower_bound`, which the command prints as "at least". Wherever the version's loading or voltage is unknown, a violation of the
base case is an existing one, labelled `simulated`.

**Test.** The last two tests of tests/whatif/test_partial_measurements.py.

**Cost.** One more field in each violation of a new result. The console lists only new or worse violations, so it omits those of the base case.
