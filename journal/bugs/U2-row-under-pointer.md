# U2: Ack hit an alarm that the operator had not chosen

**Found by** an independent, model-run test of the console in a browser. A second click closed the row that had slid under the pointer.

**Cause.** The list held its order under the pointer, but a row that left freed its space. Events were not held at all.

**Fix.** A row that leaves keeps its space while the pointer is on the list. If a change of height still moves another button under a
resting pointer, the next click has no effect. Events use the same list.

**Test.** `test_second_click_does_not_acknowledge_the_next_alarm` in tests/console/test_truthfulness.py.

**Cost.** New events appear at the end while the pointer is on their list.
