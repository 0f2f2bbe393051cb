# Z13: a stopped DC line kept its schedule at one terminal

**Found by** an independent, model-run test of the what-if fixes.
Losing a bus with 120 MW of load gave a loss of 39.9 MW.

**Cause.** Z1's fix took a line's power only from a running terminal, and a lone terminal at 0 MW counts as offline. A de-energized
terminal had the same effect.

**Fix.** If one terminal is offline or de-energized, the other has no active power unless its own injection shows some. Without a known
status it is offline too, and listed. A related mistake: a lone terminal whose injection is unknown counted as showing the line's power, so
`assumed_outputs` omitted it. It is now listed (tests/whatif/test_partial_measurements.py).

**Test.** `test_a_stopped_dc_line_has_no_power_at_the_terminal_beside_a_load` in tests/whatif/test_generator_states.py.

**Cost.** A terminal that regulates voltage beside a load while its line is stopped counts as constant power.
