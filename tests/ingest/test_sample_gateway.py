import asyncio
import os
import shutil
from pathlib import Path

import pytest

from tests.ingest.harness import TIMEOUT_S, start_shard
from tests.telemetry.support import CLOSED

SAMPLE_PATH = Path(__file__).parents[2] / "examples" / "gateway.mjs"


@pytest.mark.skipif(shutil.which("node") is None, reason="the sample gateway needs Node.js")
@pytest.mark.parametrize("tls", ["off_loopback", "always"])
async def test_the_javascript_gateway_follows_a_redirect_and_delivers_its_readings(tmp_path, tls):
    async with start_shard(tmp_path, tls) as shard:
        process = await asyncio.create_subprocess_exec(
            "node",
            SAMPLE_PATH,
            str(shard.nodes[3].public_address),
            "gw-a",
            *([shard.security.paths.ca_certificate] if tls == "always" else []),
            env={**os.environ, "GRIDTWIN_CREDENTIAL": shard.get_credential("gw-a")},
            stdin=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.PIPE,
        )
        try:
            async with asyncio.timeout(TIMEOUT_S):
                _, errors = await process.communicate(b"v 1.25\ncb-change closed\np1 garbage\nv 1.5\n")
        finally:
            if process.returncode is None:
                process.kill()
        assert process.returncode == 0
        assert b"value=nan of sensor_id='p1'" in errors
        assert (shard.read_values("v"), shard.read_values("cb-change")) == ([1.25, 1.5], [CLOSED])
