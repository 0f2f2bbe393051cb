# Z23: losing a running unit that the model has out of service changed nothing

**Found by** an independent, model-run test of what-ifs. The unit was alone at a bus that exported 50 MW. The import stayed at 30 MW instead of 80.

**Cause.** Without a status sensor, the injection could take a unit offline but not online, so its output became a negative load.

**Fix.** A unit without a known status is online if its bus has no load and exports more than its other units can. Where a load can hide the output, the
version does not determine it, and the result warns if that unit is lost. `assumed_settings` has no entry, because 0.3.0's clients reject a new `source`.

**Test.** tests/whatif/test_unit_outputs.py, `test_a_unit_that_runs_although_the_model_has_it_out_of_service_can_be_lost`.

**Cost.** Not measured.
