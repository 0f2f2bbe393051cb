"""A node that cannot confirm the latest version serves no model as the latest."""

from tests.api.harness import wait_until


async def test_a_node_that_is_cut_off_gives_a_retry_signal_instead_of_its_model(cluster):
    await cluster.publish()
    assert (await cluster.request("GET", "/v1/status")).status == 200
    cluster.links[0].is_open.clear()
    await wait_until(lambda: cluster.links[0].held_count)
    for path in ("/v1/model", "/v1/sensors?sensor_id=added"):
        assert (await cluster.request("GET", path)).status == 503
