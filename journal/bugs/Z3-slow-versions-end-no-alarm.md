# Z3: no alarm ended while versions were over 1 s apart

**Found.** An independent, model-run test of alarms and the console. With `version_interval_ms = 1000`, a line was under
60% for 40 s and its alarm stayed active.

**Cause.** A8's fix restarted the normal time at every interval of over 1 s, also if there was no version in it to sample.

**Fix.** Five such gaps between consecutive versions, with only normal samples, also end an alarm. Each stands for 1 s,
the longest regular interval, whatever its length. A single pause still restarts the 5 s, and a gap that skips a version
restarts both. A node that takes over replays at least those five gaps. The 60 s for which a bus counts as loaded had the
same fault, and now lose 1 s for such a gap.

**Rejected.** Exempting all gaps between consecutive versions: A8's pause of the sequencer is one. Deriving the limit from
`version_interval_ms`: that counts time without evidence, and misses versions that are slow for another reason.

**Test.** tests/alarms/test_conditions.py: `test_six_consecutive_normal_versions_end_an_alarm_at_any_interval`;
tests/alarms/test_service.py: `test_alarm_ends_although_each_slow_version_is_evaluated_by_another_node`.

**Cost.** With slow versions an alarm ends at the sixth normal version, which is later than 5 s. By reading, an evaluator that
needs over 0.67 s for each sample skips versions, and ends no alarm while that lasts.
