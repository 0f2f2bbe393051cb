# H10: a brief step had 60 times the sigma in a past state

**Found.** An independent, model-run test of history. A step of 60 MW for under 2 s had a sigma of 18 MW, with prompt
readings too.

**Cause.** Every sigma had to cover the versions on one side, however many readings confirmed the value.

**Fix.** An observed value that is not critical is exempt if every reading within three branches is at most 5 s old and
fits the state.

**Left.** Inferred and critical values of a brief step stay wide, because readings of two moments can determine them
wrongly without any residual.

**Test.** tests/history/test_late_readings.py, `test_a_brief_step_that_all_readings_confirm_has_a_narrow_sigma`.

**Cost.** A second comparison of all readings with the state. See [H1](H1-past-state-keeps-false-value.md).
