# Z78: a what-if misstates the split of three couplers

**Found.** An independent, model-run test of the what-if fixes. After the loss of one of three parallel couplers, or of one in a ring, the others' flows were up to 17 MW off,
without a warning. Before the fixes of Z43 and Z61, they were up to 54 MW off.

**Cause.** A change was divided as among equal impedances, and one factor scaled the published circulating flow. That is exact only for a pair.
Also, couplers without a published flow kept their equal shares beside a measured one, so the flows did not add up.

**Fix.** whatif/coupler_loops.py fits the most nearly equal impedances that explain the published flows, and divides every later flow by them.
Couplers without a published flow carry what the others leave.

| Largest error against pandapower in MW, before and after; AC mode, 8 random grids each | A coupler is lost | A load is lost |
|---|---|---|
| Three parallel couplers | 14.0, 0.5 | 0.0, 0.0 |
| A ring of four | 0.0, 0.0 | 10.4, 10.7 |
| A ring with a parallel pair | 13.7, 9.9 | 14.3, 5.7 |
| A ring with a chord | 16.7, 12.4 | 13.6, 14.6 |

**Undecidable: a ring that stays closed.** The fit cannot remove that error, because one version gives only one relation among a ring's impedances. In the
test, every impedance of one coupler gives the same readings. The result warns, and gives [bounds](../unit-statuses.md#other-parts-of-a-result).

**Test.** tests/whatif/test_ambiguous_inputs.py.

**Cost.** Up to 17 sparse factorizations for each base case, over the couplers that lie on loops: about 0.3 s for 20,000.
