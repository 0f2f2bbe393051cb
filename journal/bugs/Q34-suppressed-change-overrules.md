# Q34: a change during a suppression later overrules a crew report

**Found.** An independent, model-run test of the core fixes.
The report stayed overruled after the suppression was renewed.

**Cause.** Since 674b9a6, `position_times_us` keeps a change of any age, also a suppressed one.

**Fix.** A change only disputes the report if a suppression overlaps the time between the last agreeing reading and the first differing one.
Testing the change's own time would not do: a rebuilt table knows only an upper bound.

**Test.** `test_a_change_of_a_suppressed_sensor_only_disputes_a_report_after_the_suppression`, and that of [Q32](Q32-resend-settles-dispute.md).

**Cost.** A real operation just after a suppression only disputes. The index forgets a suppression 7 days after its creation.
