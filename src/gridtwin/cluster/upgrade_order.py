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


async def wait_for_upgrade(context: NodeContext) -> None:
    """Return once this worker can run: workers of two releases cannot decode each other's boundary messages.

    Sequencers are upgraded last. Outside of an upgrade no worker is asked, as the requests grow with their square.
    """
    sequencer_checks = (_is_outdated(context, node) for node in context.config.get_nodes("sequencer"))
    if any(await asyncio.gather(wait_for_decoders(context), *sequencer_checks)):
        await _wait_for_roles(context, ("worker",))


async def wait_for_decoders(context: NodeContext) -> bool:
    """Return once no node that decodes versions runs an earlier release, and whether one did."""
    return await _wait_for_roles(context, DECODING_ROLES)


async def _wait_for_roles(context: NodeContext, roles: tuple[Role, ...]) -> bool:
    """Return whether a node of `roles` ran an earlier release, once none does. One that is down starts upgraded."""
    seen_at_s: dict[str, float] = {}  # By name, when the node last reported an earlier release.

    async def check_node(node: NodeConfig) -> None:
        if (release := await _fetch_release(context, node)) is None:
            return
        if not _is_earlier(release):
            seen_at_s.pop(node.name, None)
            return
        if node.name not in seen_at_s:
            logger.warning("worker_awaits_upgrade", outdated_node=node.name, release=release)
        seen_at_s[node.name] = time.monotonic()

    def list_outdated_names() -> list[str]:
        return sorted(name for name, time_s in seen_at_s.items() if time.monotonic() - time_s < SILENCE_TIMEOUT_S)

    while True:
        await asyncio.gather(*(check_node(node) for role in roles for node in context.config.get_nodes(role)))
        if not list_outdated_names():
            return context.status_providers.pop("outdated_nodes", None) is not None
        context.add_status("outdated_nodes", list_outdated_names)
        await asyncio.sleep(POLL_INTERVAL_S)


async def _fetch_release(context: NodeContext, node: NodeConfig) -> str | None:
    """Return None if `node` does not answer."""
    request, client = GetNodeStatus(measures_usage=False), context.peers.get(node.rpc_address)
    with contextlib.suppress(GridtwinError):
        return (await client.call(request, ProcessStatus, STATUS_TIMEOUT_S)).release
    return None


async def _is_outdated(context: NodeContext, node: NodeConfig) -> bool:
    return (release := await _fetch_release(context, node)) is not None and _is_earlier(release)


def _is_earlier(release: str) -> bool:
    return _parse_release(release) < _parse_release(get_release())


def _parse_release(release: str) -> list[int]:
    return [int(number) for number in re.findall(r"\d+", release)[:3]]
