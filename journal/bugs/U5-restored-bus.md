# U5: a bus that a what-if restored still read de-energized

**Found by** an independent, model-run test of the console in a browser. Simulated power flowed through it, and `restored_mw` was not shown.

**Cause.** A result did not say which buses are restored.

**Fix.** Steps have `restored_bus_ids`. Such a bus is energized, with unknown values, and the outcome shows the restored load.

**Test.** `test_what_if_shows_a_restored_bus_and_lists_its_assumed_load` in tests/console/test_truthfulness.py.

**Cost.** Results that were stored before lack the field, and are shown as before.
