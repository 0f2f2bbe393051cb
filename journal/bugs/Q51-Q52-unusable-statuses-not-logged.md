# Q51, Q52: a rebuilt table applies a crew report that the live one withholds

**Found.** An independent, model-run test of the crew report fixes; both are regressions of e309c99. A disputed report applied in past states and after a restart
if the reading that had settled it got a flagged or conflicting copy or was followed by chatter (Q51), or if such a copy hid a second sensor's dispute (Q52).

**Cause.** A sensor whose newest reading was unusable got no record, so a rebuilt table had only an earlier record, or another sensor's.

**Fix.** Every sensor with a reading after the report gets a record, which says whether that reading is unusable. A reading that becomes unusable gets a second one.

**Test.** `test_late_readings_invalidate_a_logged_agreement` and `test_a_suppressed_sensor_does_not_explain_the_dispute_of_an_unusable_one`.

**Cost.** At most one record beyond the limit for each sensor and report.
