# T3: a test failed with a power imbalance, now and then

**Found by** the test suite on a busy machine. `test_the_checker_passes_ten_changes_and_finds_a_planted_bug` failed in two runs with a P11
mismatch of 0.0018 pu, and 2 of 16 runs of its scenario on three shared cores had up to 0.003 pu.

**Cause.** The mismatches were all at the two buses between which the scenario adds an open line without sensors. A version may doubt that
line and publish its flows as unknown, which one run showed. The checker projects each version onto the simulated field, dropped the line,
and so took its flow for 0.

**Fix.** The balance includes the published flows of the dropped branches, so it is the one that the version's own model gives. My first
guess was wrong for these failures, but is a fault too: the area that publishes a tie accepted a difference of 0.0008 pu from the
neighbour's flow, which adds up at a bus with several ties, and skipped the comparison where the neighbour's readings preceded an operation.
It now takes the neighbour's value if its own agrees, and otherwise withholds the tie.

**Rejected or failed.** 24 replays in virtual time showed nothing, because they have no model changes. That should have pointed to the
checker.

**Test.** `test_the_balance_includes_branches_that_a_model_change_added` in tests/verification/test_state_checks.py;
tests/estimation/test_bus_balance.py, which injects the differences.

**Cost.** Two flags in the workers' tie record.
