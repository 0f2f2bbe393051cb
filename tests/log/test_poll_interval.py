import pytest

from gridtwin.log.coordinator import POLL_INTERVAL_S, TOKEN_INTERVAL_S, get_poll_interval_s
from gridtwin.metadata.polling import get_poll_factor
from gridtwin.runtime.config import ClusterConfig, NodeConfig


def create_config(log_node_count):
    nodes = [NodeConfig("api-0", "api", 1), *(NodeConfig(f"log-{i}", "log", 1) for i in range(log_node_count))]
    return ClusterConfig(1, tuple(nodes))


def test_small_cluster_polls_at_the_usual_interval():
    config = create_config(12)
    assert get_poll_interval_s(get_poll_factor(config, config.nodes[1])) == POLL_INTERVAL_S


@pytest.mark.parametrize("log_node_count", [100, 180, 450, 900])
def test_large_cluster_bounds_its_polls_and_replaces_tokens_on_time(log_node_count):
    config = create_config(log_node_count)
    interval_s = get_poll_interval_s(get_poll_factor(config, config.nodes[1]))
    assert log_node_count / interval_s < 100
    assert TOKEN_INTERVAL_S / interval_s == pytest.approx(round(TOKEN_INTERVAL_S / interval_s))
    assert get_poll_factor(config, config.nodes[0]) == 1
