# D512, D508, D507: the test for frozen values switched itself off

**Found.** An independent, model-run test. A station that froze during a link outage of 6 s (D512), or after the gateway's fast clock was corrected (D508), kept its breakers `observed` without limit.
A dead bus with a PMU angle counted as frozen (D507).

**Cause.** The outage counted as a long interval between changes, which ends a point's continuity. The durations were on the wall clock. The angle of a phasor of 0 is invalid, so it never ended its continuity.

**Fix.** `freeze_detection.py` uses the monotonic clock. An interval that a loss has interrupted neither ends a series nor adds to it. The angle of a phasor of 0, and a value that its offset makes 0, count as 0.
Letting every invalid sample end the continuity was rejected: a front end that flags a dead station's analog values and not its breakers would escape the test.

**Tests.** In tests/connectors: `test_a_station_that_freezes_in_a_link_outage_is_found`, `test_a_step_of_the_gateway_clock_does_not_affect_the_freeze_test`,
`test_a_value_that_its_offset_makes_0_is_not_frozen` and `test_a_dead_bus_with_an_angle_sensor_is_not_frozen`.

**Cost.** One more clock read for each call of the rules. A restart of the gateway still forgets the continuity (D1).
