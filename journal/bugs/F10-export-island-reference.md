# F10: an exported island had no reference bus

**Found by** an independent, model-run test of model files and exports. The case did not determine the island's angles.

**Cause.** Only the model's slack buses got type 3.

**Fix.** Each energized island without one gets its first source, or else its first bus, as a reference, with a generator.

**Test.** `test_island_has_a_reference_bus` in tests/model/test_exported_topology.py.

**Cost.** The export of an earlier version changes where it was wrong.
