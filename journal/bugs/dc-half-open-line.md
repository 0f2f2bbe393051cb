# A DC what-if left a bus unbalanced after a half-open line was switched

**Found by** an independent, model-run test of what-ifs: 2.1 MW at a bus of case60nordic.

**Cause.** A DC power flow gives a half-open line no loss, so that loss became an offset of the other branches, and stayed after the switching.

**Fix.** The published loss is a withdrawal for as long as the line stays half open. `flow_changes` compares a switched line with its
published flow. A first test passed on the old code, because the omitted change hid the imbalance.

**Test.** tests/whatif/test_half_open_lines.py.

**Cost.** Not measured.
