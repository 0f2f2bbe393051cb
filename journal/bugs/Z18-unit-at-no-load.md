# Z18: synchronizing a unit at no load could not be simulated

**Found by** an independent, model-run test of the what-if fixes.
`cannot_answer` said that the bus had no modelled generator, which was false.

**Cause.** A unit without output was assumed offline, even as the only source of an energized island.

**Fix.** Such an island keeps its largest regulating unit, unless an end of unknown position may connect it to another source.

**Test.** `test_a_unit_at_no_load_can_be_synchronized` in tests/whatif/test_generator_states.py.

**Cost.** None known.
