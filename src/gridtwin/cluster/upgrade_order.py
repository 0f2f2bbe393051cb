"""The order of a rolling upgrade, which also holds for a worker that its supervisor restarts from the new files."""

import asyncio
import contextlib
import re
import time

import structlog

from gridtwin.errors import GridtwinError
from gridtwin.runtime.config import NodeConfig, Role
from gridtwin.runtime.context import NodeContext
from gridtwin.runtime.status import STATUS_TIMEOUT_S, GetNodeStatus, ProcessStatus, get_release

DECODING_ROLES: tuple[Role, ...] = ("api", "history", "whatif")
"""They decode the workers' versions, in which a new release may use codes that an earlier one lacks."""
ROLES_BEFORE_WORKERS = ("log", *DECODING_ROLES)
POLL_INTERVAL_S = 1.0
SILENCE_TIMEOUT_S = 30.0
"""An outdated node that stops answering may only be slow. After this, it counts as down."""

logger = structlog.get_logger()


async def wait_for_decoders(context: NodeContext) -> None:
    """Return once no node that decodes versions runs an earlier release. One that is down starts with this one."""
    seen_at_s: dict[str, float] = {}  # By name, when the node last reported an earlier release.

    async def check_node(node: NodeConfig) -> None:
        request, client = GetNodeStatus(measures_usage=False), context.peers.get(node.rpc_address)
        with contextlib.suppress(GridtwinError):
            release = (await client.call(request, ProcessStatus, STATUS_TIMEOUT_S)).release
            if _parse_release(release) >= _parse_release(get_release()):
                seen_at_s.pop(node.name, None)
                return
            if node.name not in seen_at_s:
                logger.warning("worker_awaits_upgrade", outdated_node=node.name, release=release)
            seen_at_s[node.name] = time.monotonic()

    def list_outdated_names() -> list[str]:
        return sorted(name for name, time_s in seen_at_s.items() if time.monotonic() - time_s < SILENCE_TIMEOUT_S)

    while True:
        await asyncio.gather(*(check_node(node) for role in DECODING_ROLES for node in context.config.get_nodes(role)))
        if not list_outdated_names():
            context.status_providers.pop("outdated_nodes", None)
            return
        context.add_status("outdated_nodes", list_outdated_names)
        await asyncio.sleep(POLL_INTERVAL_S)


def _parse_release(release: str) -> list[int]:
    return [int(number) for number in re.findall(r"\d+", release)[:3]]
