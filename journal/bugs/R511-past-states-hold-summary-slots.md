# R511: two past states delayed a new crew report

**Found by** a model-run review of the code.

**Cause.** A log node paces the scans for past states, but counted the short ones among the two slots of live summaries. A live summary that needed a scan waited for them, and its report was withheld meanwhile.

**Fix.** One flag decides both the pacing and the slots. A past state's scan can now wait behind two long ones.

**Test.** `test_paced_scans_of_past_states_do_not_delay_a_live_summary` in tests/telemetry/test_crew_report_summaries.py.
