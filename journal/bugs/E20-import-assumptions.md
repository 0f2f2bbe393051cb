# E20: importers assumed what a file does not say

**Found by** earlier comparisons with power-grid-model. `gridtwin estimate` read a power-grid-model file at 50 Hz, and a flow was 0.21 Mvar
off at a sigma of 0.011.

**Cause.** The format has no frequency, and a notice stood in for a refusal.

**Fix.** The file is refused without `--frequency-hz` if the frequency matters; see [F8](F8-model-file-misreads.md). The rest of the
entry is the formats' own meaning: measurements in a model have no time, and `loss_side` acts as in pandapower's power flow. The six
power-grid-model cases that differ have readings that contradict each other, which that library averages.

**Test.** Those of F8.

**Cost.** That of F8.
