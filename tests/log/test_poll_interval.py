import pytest

from gridtwin.log.coordinator import POLL_INTERVAL_S, TOKEN_INTERVAL_S, get_poll_interval_s


def test_small_cluster_polls_at_the_usual_interval():
    assert get_poll_interval_s(12) == POLL_INTERVAL_S


@pytest.mark.parametrize("log_node_count", [100, 180, 450, 900])
def test_large_cluster_bounds_its_polls_and_replaces_tokens_on_time(log_node_count):
    interval_s = get_poll_interval_s(log_node_count)
    assert log_node_count / interval_s < 150
    assert TOKEN_INTERVAL_S / interval_s == pytest.approx(round(TOKEN_INTERVAL_S / interval_s))
