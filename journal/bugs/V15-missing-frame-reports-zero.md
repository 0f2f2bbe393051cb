# V15: a version without a frame counted as a report of position 0

**Found by** an independent, model-run test of the live estimate on a cluster.

**Symptom.** After two replicas were paused, `reported_value` changed from -4 to 0, which no sensor had sent, and a voltage became false.

**Cause.** The empty frame is filled with zeros, and settings tested only the value.

**Fix.** A report needs a fused reading from a current gateway, as for [V4](V4-failed-gateway-settings.md). The empty frame has neither.

**Test.** `test_a_version_without_a_frame_reports_no_position` in `tests/estimation/test_unusable_settings.py`.

**Cost.** One more search after a missing frame, in an area with tap or shunt sensors; not measured.
