"""The log role: a replica with the gateway listener and the frame service on top of it."""

import asyncio
import sys
from pathlib import Path

from gridtwin.compaction.codec import ParquetCodec
from gridtwin.history.shard_service import ShardHistory
from gridtwin.ingest.server import IngestServer
from gridtwin.log.replica import Replica
from gridtwin.log.service import LogService
from gridtwin.runtime.context import NodeContext
from gridtwin.runtime.process import retain_freed_memory
from gridtwin.telemetry.service import FrameService

THREAD_SWITCH_INTERVAL_S = 0.0005
"""A writer thread needs the GIL before and after each write; by default it could wait 5 ms each time."""


async def run_node(context: NodeContext) -> None:
    sys.setswitchinterval(THREAD_SWITCH_INTERVAL_S)
    retain_freed_memory()

    async def run_application(replica: Replica) -> None:
        if replica.shard >= context.config.shard_count:
            context.set_ready()
            return
        frame_service, ingest_server = FrameService(context, replica), IngestServer(context, replica)
        async with asyncio.TaskGroup() as group:
            group.create_task(frame_service.run())
            group.create_task(ingest_server.run())
            group.create_task(ShardHistory(context, replica).run())
            await frame_service.ready.wait()
            await ingest_server.ready.wait()
            context.set_ready()

    codec = ParquetCodec(Path(context.config.model_path), context.data_directory.parent)
    context.add_status("compaction", codec.get_status)
    try:
        await LogService(context, run_application, codec).run()
    finally:
        codec.close()
