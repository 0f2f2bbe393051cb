"""Credentials that reach the wrong process."""

import asyncio
import contextlib

import pytest

from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.initialization import get_profile_path, initialize_cluster
from gridtwin.cluster.layout import Layout
from gridtwin.runtime.profile import load_profile
from tests.polling import TIMEOUT_S


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="Y206: by default, loopback has no TLS")
async def test_a_process_that_holds_a_public_port_gets_no_credential(small_system, tmp_path):
    profile = load_profile(
        get_profile_path(initialize_cluster(tmp_path, small_system, Layout(1, api_count=1)), "viewer")
    )
    received = asyncio.Queue()

    async def read_request(reader, writer):
        with contextlib.closing(writer):
            received.put_nowait(await reader.read(65536))

    (address,) = profile.addresses
    async with await asyncio.start_server(read_request, address.host, address.port), OperatorClient(profile) as client:
        request = asyncio.create_task(client.get_status())
        data = await asyncio.wait_for(received.get(), TIMEOUT_S)
        request.cancel()
        await asyncio.gather(request, return_exceptions=True)
    assert profile.credential.encode() not in data
