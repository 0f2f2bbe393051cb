# W14: a job did not warn when an assumed breaker turned out otherwise

**Found by** an independent, model-run test of what-ifs, as a lead. A breaker that was unknown in the version, simulated as closed, and is
now known to be open gave no warning.

**Cause.** The job's warning compared only the breakers that both versions know.

**Fix.** It compares the simulated positions with those that are known now.

**Test.** `test_a_breaker_that_is_now_known_to_differ_from_its_assumption_is_listed` in tests/whatif/test_worker.py.

**Cost.** One pass over the branches for each version that is read; not measured.
