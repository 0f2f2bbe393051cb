# E25: A small critical reading that grew 1,000 times was published

**Found by** the generated instance 370028 (`--networks held_out`): -873.7 ± 0.2 MW for -0.87, for 7.6 s.

**Cause.** The reading had been under 25 sigma, too small for the test for a wrong unit. Its bus had branches without equations, so it
left no residual, and no search started. Only a search bounds the flow that a branch can carry.

**Fix.** A step of over 500 sigma starts a search (`measurements/facts.py`). Rejecting such a reading outright was not tried: a real
closing can move a precise sensor as far.

**Test.** `tests/estimation/test_unchecked_errors.py`.

**Cost.** One more search for such a step. Not timed.
