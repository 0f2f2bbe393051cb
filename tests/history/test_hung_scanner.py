"""A replica whose scanner hangs still answers probes."""

import asyncio
from unittest.mock import Mock

from gridtwin.history import messages, shard_client
from gridtwin.runtime.config import NodeConfig


async def test_only_the_first_scan_waits_for_a_hung_scanner(monkeypatch):
    monkeypatch.setattr(shard_client, "SCAN_HEDGE_DELAY_S", 0.01)
    monkeypatch.setattr(shard_client, "PROBE_HEDGE_DELAY_S", 60.0)
    members, scanned_names = tuple(NodeConfig(name, "log", 0, shard=0) for name in "abc"), []

    def call_member(member, request, *_):
        response, is_probe = asyncio.get_running_loop().create_future(), isinstance(request, messages.ProbeScanner)
        if not is_probe:
            scanned_names.append(member.name)
        if is_probe or member.name != "c":
            response.set_result(None)
        return response

    client = shard_client.ScanClient(Mock(get_members=lambda _: members, call_member=call_member))
    for _ in range(3):
        await client._scan_shard(0, Mock(), bytes)
    assert scanned_names.count("c") == 1
