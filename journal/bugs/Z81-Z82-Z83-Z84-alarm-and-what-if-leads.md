# Z81 to Z84: a shelved alarm, an idle unit, a cancellation and an error message

**Found by** independent, model-run tests, as leads from reading the code.

| | How it showed | Cause | Fix |
|---|---|---|---|
| Z81 | A model change removed a breaker and gave its status sensor to another, which got its alarm and its shelving | A breaker without a successor was matched by ID | Its alarm ends, and no other breaker reuses the key while that alarm is listed |
| Z82 | Losing a unit at its schedule of 30 MW changed nothing, with a sigma of 8 MW | Generation within 4 sigma of 0 meant offline | It must also be nearer to 0 than to the schedule |
| Z83 | A cancelled what-if ran and stored its result | A paused API node processed a POST that its client had abandoned | A POST or DELETE changes the cancellation only while its connection is open |
| Z84 | The error for an empty `p_mw` in a capability curve named the table `gen` | The points were validated as generators' schedules | It names the curve |

**Limits.** Z81 was still possible over two model changes, if the first removes the sensor's ID and the second reuses it while the ended alarm is listed:
the list stores a breaker's branch only [since 0.5.0](../unacknowledged-alarms.md#breakers). The fix of Z83 needs a proxy to close its connection when the client does.

**Unchanged.** In DC mode, a transformer that an action leaves open at one end draws 0 MW instead of its iron losses, 0.5 MW in a test.
That mode simulates no change in losses.

**Tests.** `test_an_alarm_does_not_follow_its_sensor_to_another_breaker`, `test_a_unit_at_its_schedule_is_online_although_its_sigma_is_large`,
`test_an_abandoned_request_does_not_undo_a_later_one` and `test_the_error_for_an_empty_curve_point_names_the_curve`.

**Cost.** A breaker whose branch gets another key loses its alarm's shelving and acknowledgement.
