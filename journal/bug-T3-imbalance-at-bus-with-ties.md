# T3: power did not balance at a bus with several ties

**Found by** the test suite on a busy machine. `test_the_checker_passes_ten_changes_and_finds_a_planted_bug` failed in two runs with a P11
mismatch of 0.0018 pu. A run on three shared cores gave 0.0022 pu, at a bus with the to ends of two ties.

**Cause.** The from end's area publishes both flows of a tie, and accepted a difference of 0.0008 pu from the neighbour's for each tie.
Those differences add up at a bus. It also skipped the comparison where the neighbour's readings preceded an operation, although the
neighbour still published its bus. The second cause is from reading the code; two ties cannot give 0.0022 by the first alone.

**Fix.** The final record of a tie end always has the flow with which its bus balances. The publishing area takes that value if its own
agrees, and otherwise withholds the tie.

**Rejected or failed.** 24 replays of the scenario in virtual time, without model changes, showed no violation, so the test does not wait
for a real one. Dividing the tolerance by the number of ties would withhold more.

**Test.** tests/estimation/test_bus_balance.py, which injects the differences.

**Cost.** Two flags in the workers' tie record.
