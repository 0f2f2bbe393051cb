"""K73, K55: while all of a shard's disks stall, gateways stay at their node and send nothing twice."""

import asyncio
import time
from types import SimpleNamespace

from gridtwin.client.gateway_channel import LIVE_TIMEOUT_S, MAX_IN_FLIGHT_COUNT, Item, LiveChannel
from gridtwin.ingest.sync_notices import NOTICE_INTERVAL_S
from gridtwin.protocol import gateway as wire
from tests.ingest.harness import TIMEOUT_S, wait_until
from tests.ingest.test_server import create_message


async def test_a_node_sends_notices_only_while_the_disks_are_the_cause_of_the_delay(shard):
    connection, log = await shard.connect(), shard.logs[0]
    log.is_stalled = True
    connection.writer.write(create_message(7))
    response = asyncio.create_task(connection.receive())
    await wait_until(lambda: log.append_count)
    await asyncio.sleep(2 * NOTICE_INTERVAL_S)
    assert not response.done()
    log.are_all_disks_stalled = True
    assert [await response, await connection.receive()] == [wire.SyncPending()] * 2
    log.resume()
    while (message := await connection.receive()) != 7:
        assert message == wire.SyncPending()
    await wait_until(lambda: not shard.servers[0]._committer._sync_notifier._entries)


async def test_a_client_receives_the_notices(shard):
    async with shard.create_client() as client:
        for log in shard.logs:
            log.is_stalled = log.are_all_disks_stalled = True
        client.report("v", 1.5)
        await wait_until(lambda: client._delivery.live._sync_pending_s)
        for log in shard.logs:
            log.resume()
        await client.drain(TIMEOUT_S)
    assert set(shard.read_values("v")) == {1.5}


def test_a_notice_restarts_the_timeouts_and_keeps_the_window():
    channel = LiveChannel(None, SimpleNamespace(get_primary_addresses=list), None)
    sent_s = time.monotonic() - 2.5
    channel.in_flight = {batch_id: Item(None, 0, 0, sent_s, None, sent_s=sent_s) for batch_id in (1, 2)}
    channel._min_latency_s, channel._response_time_s = 0.02, sent_s
    assert channel.get_response_wait_s(time.monotonic()) > LIVE_TIMEOUT_S
    channel.handle_sync_pending()
    now_s = channel._sync_pending_s
    assert channel.get_response_wait_s(now_s) == channel.get_silence_s(now_s) == 0
    assert channel.get_earliest_timeout_s(now_s) == now_s + LIVE_TIMEOUT_S
    assert channel.get_response_wait_s(now_s + 1.01 * LIVE_TIMEOUT_S) > LIVE_TIMEOUT_S
    channel.handle_acknowledgement(1)
    assert channel._window == MAX_IN_FLIGHT_COUNT
