"""Open bugs of the estimate with slow scans or late searches. Each is in docs/known-issues.md."""

from tests.estimation.test_frozen_scans import replay_frozen_trips
from tests.known_bugs.test_field_faults import mark_open_bug
from tests.support.instances import replay_seed


@mark_open_bug("X502: a trip inside a frozen gateway shows only when its slow scans repeat")
async def test_a_trip_inside_a_frozen_gateway_with_slow_scans_gives_no_wrong_answer(tmp_path):
    findings = await replay_frozen_trips(tmp_path, 5)
    assert findings.violation_counts["P5"] == 0, findings.examples


@mark_open_bug("N210: a value near a conflict can be false in the first 4 s without a search")
async def test_a_stuck_tap_gives_no_false_value_without_searches():
    result = await replay_seed(2000391, search_budget=0)
    assert "false_value" not in result.list_failures(), result.examples
