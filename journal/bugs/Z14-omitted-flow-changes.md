# Z14: `flow_changes` omitted branches

**Found by** an independent, model-run test of the what-if fixes.
A branch went from 29% to 87% loading, and was not listed. Nor was a half-open cable that lost its supply.

**Cause.** Only the active power at the from end was compared.

**Fix.** The complex power at both ends and the loading are compared. An end that loses its supply is compared with its published flow,
since a half-open branch has no flow in a DC base case.

**Test.** tests/whatif/test_flow_changes.py.

**Cost.** More branches are listed, still at most 1,000, and they are ordered by the change in MVA.
