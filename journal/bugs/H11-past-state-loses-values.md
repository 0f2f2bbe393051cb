# H11: a past state lost values that every version around it knew

**Found.** An independent, model-run test of history. With 10 s scans and a load step, 6 of 100 past states lacked up to
71 values.

**Cause.** Old scans that the base had accounted for counted as contradictions. They made it obsolete, or withheld three
branches around them if the search did not end. At a change, the estimate prevailed however little it knew.

**Fix.** A reading that the base had contradicts nothing. At a change that later versions show, the estimate prevails
only if it loses no value; otherwise the base stays, with sigmas that cover those versions.

**Test.** tests/history/test_late_readings.py, `test_a_load_step_between_slow_scans_costs_no_status_and_no_value`.

**Cost.** See [H1](H1-past-state-keeps-false-value.md).
