"""Writes the spool of a release's GatewayClient as an archive that later versions must open.

    python -m tests.compatibility.write_spool_fixture tests/compatibility/spool-VERSION.tar.xz PYTHON_OF_THE_RELEASE

Never rewrite an archive. The client reports in an outage, with a right clock and then with one that is an hour slow.
The clocks start in 2020, so that the spooled times are in the past wherever the test runs.
"""

import asyncio
import sys
import tarfile
import tempfile
from pathlib import Path

from gridtwin.model.times import get_system_time_us
from tests.compatibility.write_cluster_fixture import START_TIME_US, remove_owner
from tests.ingest.harness import start_shard

CLIENT_PROGRAM = """
import asyncio, sys, time
from gridtwin.client.gateway import GatewayClient
from gridtwin.runtime.config import Address

async def main(credential, port, directory, offset_us):
    offsets_us = [int(offset_us)]
    options = {"spool_directory": directory, "clock": lambda: time.time_ns() // 1000 + offsets_us[-1]}
    options["may_be_paused"] = False  # Otherwise a reboot flags the backlog if this is a virtual machine.
    async with GatewayClient("gw-a", credential, [Address("127.0.0.1", int(port))], **options) as client:
        client.report("cb-change", "closed")
        await asyncio.sleep(10)  # The position is repeated.
        client.disconnect()
        for value in (1.0, 2.0, 3.0):
            client.report("v", value)
            await asyncio.sleep(0.2)
        client.report("cb-change", "open")
        client.flush()
        offsets_us.append(offsets_us[0] - 3600 * 10**6)
        client.report("v", 4.0)

asyncio.run(main(*sys.argv[1:]))
"""


async def write_fixture(archive_path, interpreter, directory):
    offset_us = START_TIME_US - get_system_time_us()
    async with start_shard(directory) as shard:
        for server in shard.servers.values():
            server._context.clock._offset_us += offset_us
        arguments = shard.get_credential("gw-a"), shard.addresses[0].port, shard.spool_directory, offset_us
        process = await asyncio.create_subprocess_exec(interpreter, "-c", CLIENT_PROGRAM, *map(str, arguments))
        assert await process.wait() == 0
    with tarfile.open(archive_path, "x:xz") as archive:
        archive.add(shard.spool_directory, "spool", filter=remove_owner)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        asyncio.run(write_fixture(*sys.argv[1:], Path(temporary_directory)))
