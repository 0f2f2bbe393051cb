# Z11: a generator at a reactive limit had a wrong setpoint

**Found by** an independent, model-run test of the what-if fixes.
A unit at its lower limit held its published voltage after a line's loss. A load at 0.923 pu was missed.

**Cause.** The published voltage was taken as the setpoint, of which it is only a bound at a limit.

**Fix.** whatif/setpoints.py: if the units of a node are at a limit, and the model's setpoint lies on the side that this limit explains, they
start at the limit with the model's setpoint. The result names them in `assumptions`.

**Test.** `test_a_unit_at_a_reactive_limit_has_the_setpoint_of_the_model` in tests/whatif/test_generator_states.py, for both limits.

**Cost.** The model's setpoint may be outdated. An island whose units are all at a limit keeps its published voltages.
