# H12: a value whose only two readings were disputed was observed

**Found.** An independent, model-run test of history. After a backup meter's replay, 11 of 16 past states had -39.4 ± 10
MW, `observed`, for -25.

**Cause.** A dispute was left out of the comparison with the base, so the base's value stayed.

**Fix.** A disputed quantity that the base has observed counts as lost evidence. Its bus is estimated again; beyond the
budget, the values within three branches are withheld.

**Test.** tests/history/test_late_readings.py,
`test_a_value_whose_readings_are_disputed_after_a_replay_is_not_observed`.

**Cost.** See [H1](H1-past-state-keeps-false-value.md).
