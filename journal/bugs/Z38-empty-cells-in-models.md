# Z38: importers replaced empty cells silently

**Found by** an independent, model-run test of what-ifs. An empty `xward.x_ohm` made the ward an ideal voltage source.

**Cause.** One default served both an absent column, which older formats have, and an empty cell. Emptying each numeric column of 20
pandapower tables in turn showed over 80 for which `runpp` fails and the import succeeded, among them `shift_degree` and `parallel`.

**Fix.** An empty cell on which the estimate depends is an error. An element with incomplete voltage dependence has constant power. That, and
each missing schedule, is reported at the import. In power-grid-model files, a missing `tap_size` and an unknown load `type` are errors.

**Rejected.** Refusing missing schedules and voltage dependence too. The estimate does not use them, power-grid-model requires no schedule for it,
and 0.3.0 estimated such files correctly. A what-if's result does not repeat the import's report.

**A regression.** The first fix also refused empty cells of branches that are out of service, although `runpp` solves such a file. They are now
reported, and refused only if the branch has a sensor, which could put it in service with an invented parameter.

**Test.** tests/model/test_missing_values.py, which also runs `runpp` on the refused parameters.

**Cost.** Some files that 0.3.0 imported are refused. Stored models are unaffected.
