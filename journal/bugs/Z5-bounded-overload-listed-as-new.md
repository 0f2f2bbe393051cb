# Z5: an overload that a lower bound shows was listed as new

**Found by** an independent, model-run test of the what-if fixes. A line at 158% or more was in `violations` of an unrelated action.

**Cause.** The what-if read only `loading_percent`, which is unknown there (A1).

**Fix.** `existing_violations` has the bound. The action's effect is judged against the base case's loading.

**Test.** The last test of tests/whatif/test_partial_measurements.py.

**Cost.** None known.
