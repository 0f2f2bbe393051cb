# D701, D702: an old IEC 104 answer counted as a breaker's present position

**Found by** an independent, model-run review of [the fixes of D607 and D653](D612-D652-D653-D654-D607-D505-busy-devices.md), with a scripted device, `gateway run` and a cluster.
In each of two runs of each case, the live state showed an open breaker as closed for about 2 s. A device that answers ahead of its events passed.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| D701 | The device sent the analog values of a connection's first answer, then 3 s of events, and then the positions. A good `closed` was dated 3.6 s after the opening. | D653's fix took any first answer with one value for complete at its timeout, so its remainder passed for the next answer. The code before that fix flagged it. | After an answer without a termination, values count only from the address with which that answer began. A termination before that ends the earlier answer. If no answer begins, the earlier one counts as unanswered again. |
| D702 | The device confirmed at once, and queued its answers. After a restart of the gateway, a good `closed` was dated 9.5 s after the opening. | A confirmation as the first frame was taken to show that no queue was left from before | The frame after it decides |

**Rejected (on paper).** Discarding the second answer of every device that has not terminated its first would void its breakers after each connection.

**Tests.** In `tests/connectors/test_iec104.py`: `test_the_rest_of_an_answer_that_events_have_interrupted_is_not_the_present_value` and
`test_a_confirmation_ahead_of_a_backlog_does_not_make_its_answer_the_present_value`. Neither case stored a good `closed` in two runs with the fix.

**Cost.** A busy device that never terminates its answers and also varies their first address is treated as before D653's fix.

**Remains (by reading).** The count of unanswered requests is in memory, and at most 8. So an old answer can still count if a device has queued answers for two earlier processes, or for over 8 connections.
