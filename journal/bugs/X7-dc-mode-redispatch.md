# X7: DC mode moved flows after an action that changed nothing

**Found by** an independent, model-run test of what-ifs against pandapower. Closing a closed breaker of GBreducednetwork changed 99 flows
and tripped 6 lines.

**Cause.** A DC power flow has no losses. The base case spread the surplus over all sources without limits; the first step spread it again
within limits, and also counted the shunts.

**Fix.** The base case keeps that surplus as a fixed withdrawal, so the generators keep the version's outputs. Both count the shunts.

**Rejected or failed.** Storing the reduced outputs would make the loss of a generator smaller than its published output.

**Test.** `test_closing_a_closed_breaker_changes_no_flow` in tests/whatif/test_steady_states.py.

**Cost.** None known.
