"""The role that serves the embedded store."""

import asyncio
import contextlib

from gridtwin.metadata.database import Database
from gridtwin.metadata.embedded import register_handlers
from gridtwin.runtime.context import NodeContext


async def run_node(context: NodeContext) -> None:
    with contextlib.closing(Database(context.data_directory / "metadata.sqlite")) as database:
        register_handlers(context.server, database)
        context.set_ready()
        await asyncio.Event().wait()
