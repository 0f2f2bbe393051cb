"""Open bugs in the clock evidence that a gateway's spool keeps."""

import os
import time

import pytest

from tests.ingest.harness import TIMEOUT_S, start_shard


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="J22: clock.json is synced in the event loop")
async def test_a_slow_spool_disk_opens_no_sequence_gap(tmp_path, monkeypatch):
    gaps = []
    async with (
        start_shard(tmp_path) as shard,
        shard.create_client(spool_directory=shard.spool_directory, on_gap=lambda: gaps.append(True)) as client,
    ):
        client.disconnect()
        client.report("v", 1.0)
        client.flush()
        await client._delivery.spool_remaining()
        with monkeypatch.context() as patch:
            patch.setattr(os, "fsync", lambda _: time.sleep(1.2))
            client.start()
            await client.drain(TIMEOUT_S)
        assert not gaps
