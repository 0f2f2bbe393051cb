"""Live buses that are shown as de-energized."""

import pytest

from tests.estimation.test_blackouts import list_dead_ids, restore_unreported


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="X701: the older scan refutes a closed tie")
def test_the_first_scan_after_an_unreported_restoration_ends_the_whole_outage():
    timeline = restore_unreported(4, scanned_bus_id=33)
    assert not list_dead_ids(timeline, timeline.samples[-1].state)
