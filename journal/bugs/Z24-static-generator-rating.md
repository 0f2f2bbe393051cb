# Z24: losing a static generator that is scheduled at 0 changed nothing

**Found by** an independent, model-run test of what-ifs. A 50 MVA solar park produced 40 MW beside a load. The import stayed at 40 MW instead of 80.

**Cause.** The importer ignored an `sgen`'s `max_p_mw` and `sn_mva`, so its output could not exceed its schedule.

**Fix.** The model stores that rating. It bounds the unit's share of the injection, and is no reserve. Without a rating or a schedule, the result
warns if the unit is lost, as it does with a model that an earlier release stored.

**Test.** tests/whatif/test_unit_outputs.py, `test_a_static_generator_without_a_schedule_has_an_output_within_its_rating`.

**Cost.** A new import of a file with such a rating has another hash.
