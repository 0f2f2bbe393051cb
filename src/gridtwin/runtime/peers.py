"""The other nodes of a role, whose list changes when a host is added or removed."""

import asyncio
from collections.abc import Callable, Coroutine, Iterable
from typing import Any

from gridtwin.runtime.config import Address, Role
from gridtwin.runtime.context import NodeContext

POLL_INTERVAL_S = 0.5


def list_peer_addresses(context: NodeContext, role: Role) -> list[Address]:
    return [node.rpc_address for node in context.config.get_nodes(role) if node.name != context.node.name]


async def run_for_each_peer(
    list_addresses: Callable[[], Iterable[Address]], run: Callable[[Address], Coroutine[Any, Any, None]]
) -> None:
    """Keep a task for each address while it is listed."""
    tasks: dict[Address, asyncio.Task[None]] = {}
    async with asyncio.TaskGroup() as group:
        while True:
            addresses = set(list_addresses())
            for address in tasks.keys() - addresses:
                tasks.pop(address).cancel()
            tasks |= {address: group.create_task(run(address)) for address in addresses - tasks.keys()}
            await asyncio.sleep(POLL_INTERVAL_S)
