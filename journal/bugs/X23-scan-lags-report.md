# X23: A scan that lagged a reported trip kept the old flow

**Found by** an independent, model-run test of the live estimate, whose sensors see an event up to 300 ms late. A scan 200 ms after a
reported opening left 33.7 ± 0.5 MW `observed` for 12, until the next scan.

**Cause.** The alignment took every reading from over 80 ms after the report as newer than the change. Without a step, such a reading also
counted as evidence that the change was small. The simulator delays only reports by exception, so no instance showed this.

**Fix.** In `estimation/alignment/events.py`, a reading up to 340 ms later that has not stepped is no such evidence, and its variance covers
both orders. The alignment also runs if only such readings remain.

**Failed attempt.** The variance alone fixed the reported case, but not one in which all gateways scan at that moment.

**Test.** `test_a_scan_that_lags_a_reported_operation_leaves_no_false_value` in `tests/estimation/test_correct_telemetry.py`. A lag of
the operated branch's own meters, or of those in a part that is cut off, is not tested.

**Cost.** Those readings are wider until their next scan. [X18](X18-combined-changes.md) has the totals.
