# J42: a what-if lowered a static generator after a loss of generation

**Found by** an independent, model-run test. In an island with voltage-dependent loads, a 50 MW unit fell to 42 MW without a message.

**Cause.** The island's demand omitted the loss of a line that is open at one end. Each of 20 balancing rounds therefore lowered all units, and
the power flow raised only the regulating ones again.

**Fix.** The demand includes that loss.

**Test.** tests/whatif/test_special_elements.py, `test_a_loss_of_generation_does_not_lower_a_static_generator`.

**Cost.** Not measured.
