"""A delay on the uplink hides the lead of a fast clock from every arrival time (J55)."""

import pytest

from gridtwin.model.sensors import Quality
from gridtwin.protocol import gateway as wire
from tests.ingest.test_server import create_message


async def connect_with_round_trip(shard, round_trip_s, channel="live", **fields):
    """Return a connection whose next batch arrives `round_trip_s` after the node has sent the Welcome."""
    connection = await shard.connect(has_greeting=False)
    connection.writer.write(wire.encode_control(wire.Hello("gw-a", shard.get_credential("gw-a"), channel, **fields)))
    assert isinstance(await connection.receive(), wire.Welcome)
    advance_node_time(shard, round_trip_s)
    return connection


def advance_node_time(shard, duration_s):
    for accepted in shard.servers[0]._connections:
        accepted.welcome_time_us -= round(duration_s * 1e6)
        accepted.permission_time_us -= round(duration_s * 1e6)


async def assert_refusal(connection):
    response = await connection.receive()
    assert (response.cause, response.clock, await connection.receive()) == ("unavailable", "unproven", None)


@pytest.mark.parametrize("fields", [{}, {"time_us": 1}], ids=["without_samples", "release_0.4.0"])
async def test_a_batch_without_lead_is_refused_after_a_round_trip_that_can_hide_one(shard, fields):
    """These bytes and times fit a clock that is 1.6 s fast behind a slow uplink, and a right one behind a downlink."""
    connection = await connect_with_round_trip(shard, 1.6, **fields)
    connection.writer.write(create_message(1))
    await assert_refusal(connection)
    assert not shard.entries

    connection = await connect_with_round_trip(shard, 0, **fields)
    connection.writer.write(create_message(1))
    assert await connection.receive() == 1
    assert shard.read_readings("v")["quality"].tolist() == [0]


async def test_one_prompt_batch_proves_the_later_ones_of_its_connection(shard):
    connection = await connect_with_round_trip(shard, 0)
    for batch_id in (1, 2):
        connection.writer.write(create_message(batch_id))
        assert await connection.receive() == batch_id
        advance_node_time(shard, 60)


async def test_a_lead_that_disappears_needs_a_new_proof(shard):
    connection = await connect_with_round_trip(shard, 0)
    connection.writer.write(create_message(1))
    assert await connection.receive() == 1
    advance_node_time(shard, 60)
    connection.writer.write(create_message(2, age_s=-30, clock_lead_s=30))
    assert await connection.receive() == 2
    connection.writer.write(create_message(3))
    await assert_refusal(connection)
    assert shard.read_readings("v")["quality"].tolist() == [0, Quality.FUTURE]


async def test_a_credit_takes_the_role_of_the_welcome(shard):
    connection = await connect_with_round_trip(shard, 60, "replay")
    connection.writer.write(wire.encode_control(wire.Backlog(1)))
    assert isinstance(await connection.receive(), wire.Credit)
    connection.writer.write(create_message(1, age_s=3600))
    assert await connection.receive() == 1


async def test_a_gateway_that_proves_its_clock_may_use_an_idle_connection(shard):
    connection = await connect_with_round_trip(shard, 60, proves_clock=True)
    connection.writer.write(create_message(1))
    assert await connection.receive() == 1
