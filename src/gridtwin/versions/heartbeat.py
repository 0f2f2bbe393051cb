"""Sends a worker's heartbeats from their own thread, so that a long computation does not look like a failure."""

import asyncio
import threading
from collections.abc import Callable
from types import NoneType

import structlog

from gridtwin.errors import GridtwinError, UnavailableError
from gridtwin.protocol.rpc import RpcClient
from gridtwin.runtime.context import NodeContext
from gridtwin.versions.membership import get_heartbeat_interval_s
from gridtwin.versions.messages import WorkerHeartbeat

REPLY_TIMEOUT_S = 1.0

logger = structlog.get_logger()


async def send_heartbeats(
    client: RpcClient, create_heartbeat: Callable[[], WorkerHeartbeat], interval_s: float
) -> None:
    """Await each reply, so that a partition in either direction silences the worker."""
    while True:
        try:
            await client.call(create_heartbeat(), NoneType, REPLY_TIMEOUT_S)
        except UnavailableError:
            pass
        except GridtwinError as error:
            logger.error("heartbeat_rejected", sequencer=str(client.address), error=str(error))
            await asyncio.sleep(5)
        await asyncio.sleep(interval_s)


def start_heartbeat_thread(context: NodeContext, create_heartbeat: Callable[[], WorkerHeartbeat]) -> None:
    async def send_to_sequencers() -> None:
        clients = [RpcClient(node.rpc_address, context.security) for node in context.config.get_nodes("sequencer")]
        interval_s = get_heartbeat_interval_s(len(context.config.get_nodes("worker")))
        await asyncio.gather(*(send_heartbeats(client, create_heartbeat, interval_s) for client in clients))

    threading.Thread(target=asyncio.run, args=(send_to_sequencers(),), name="heartbeat", daemon=True).start()
