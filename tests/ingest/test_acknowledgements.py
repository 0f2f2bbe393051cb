"""The order and the slices of acknowledgements while group commits are expedited."""

import asyncio
from types import SimpleNamespace

from gridtwin.ingest.acknowledgements import SLICE_COUNT, AcknowledgementSender
from gridtwin.protocol.gateway import ACKNOWLEDGEMENT
from tests.ingest.harness import wait_until

COUNT = 3 * SLICE_COUNT + 1
MESSAGES = b"".join(index.to_bytes(ACKNOWLEDGEMENT.size) for index in range(COUNT))


def create_connections(written):
    return [SimpleNamespace(output=SimpleNamespace(write=written.extend)) for _ in range(COUNT)]


async def test_expedited_rounds_get_the_event_loop_between_slices(monkeypatch):
    monkeypatch.setattr("gridtwin.ingest.acknowledgements.MAX_DELAY_S", 1000)
    sender, written, counts = AcknowledgementSender(lambda: True), bytearray(), []
    sender.send_messages(create_connections(written), MESSAGES, True)
    for is_paused in (False, True, True, False, False, False):
        sender.set_paused(is_paused)
        await asyncio.sleep(0)
        counts.append(len(written) // ACKNOWLEDGEMENT.size)
    assert counts == [SLICE_COUNT] * 3 + [2 * SLICE_COUNT, 3 * SLICE_COUNT, COUNT]
    assert written == MESSAGES


async def test_a_pause_ends_at_the_timeout():
    sender, written = AcknowledgementSender(lambda: True), bytearray()
    sender.set_paused(True)
    for repetition in (1, 2):
        sender.send_messages(create_connections(written), MESSAGES, True)
        await wait_until(lambda: written == repetition * MESSAGES)  # noqa: B023


async def test_without_expedited_rounds_queued_messages_and_new_ones_are_sent_at_once_in_order():
    sender, written = AcknowledgementSender([False, True].pop), bytearray()
    sender.set_paused(True)
    sender.send_messages(create_connections(written), MESSAGES, True)
    assert not written
    sender.send_messages(create_connections(written), MESSAGES[::-1], False)
    assert written == MESSAGES + MESSAGES[::-1]
