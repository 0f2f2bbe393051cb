"""Which certificates an etcd member accepts: none that is revoked, and as peers only the members'.

etcd checks them only when a connection opens, so a member restarts when they change.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from gridtwin.files import write_file_atomically
from gridtwin.metadata.etcd_reconfiguration import list_initial_members
from gridtwin.runtime.certificates import get_etcd_peer_name
from gridtwin.runtime.context import NodeContext

REVOCATION_LIST_NAME = "revoked.crl"
POLL_INTERVAL_S = 0.5
RESTART_INTERVAL_S = 5.0
"""Between the restarts of two members, so that the others keep their quorum."""
MAX_QUORUM_WAIT_S = 20.0
"""A member that stays down must not keep a revoked certificate valid."""


class AccessRules(NamedTuple):
    arguments: list[str]
    revoked_serials: frozenset[str]


def _get_access_rules(context: NodeContext) -> AccessRules:
    if context.security.node_tokens:  # Some nodes may have no certificate of their own yet.
        return AccessRules([], frozenset())
    serials = context.security.credentials.registry.revoked_serials
    # The like option for clients makes etcd's JSON gateway refuse its own server.
    arguments = [f"--peer-cert-allowed-hostname={get_etcd_peer_name(context.config.incarnation_id)}"]
    if serials:
        arguments += [
            f"--{kind}-crl-file={context.data_directory / REVOCATION_LIST_NAME}" for kind in ("client", "peer")
        ]
    return AccessRules(arguments, serials)


def save_access_rules(context: NodeContext) -> AccessRules:
    """Write the file that the returned arguments name."""
    rules, path = _get_access_rules(context), context.data_directory / REVOCATION_LIST_NAME
    content = context.security.credentials.registry.revocation_list
    if rules.revoked_serials and not (path.exists() and path.read_bytes() == content):
        write_file_atomically(path, content)
    return rules


async def wait_for_other_rules(
    context: NodeContext, rules: AccessRules, are_peers_a_quorum: Callable[[], Awaitable[bool]]
) -> None:
    """Return when it is this member's turn to restart. Time counts only while the peers can do without it."""
    while _get_access_rules(context) == rules:
        await asyncio.sleep(POLL_INTERVAL_S)
    # The first pause lets the command that has made the change finish.
    earlier_count = sum(node.name < context.node.name for node in context.config.get_nodes("etcd"))
    remaining_s = RESTART_INTERVAL_S * (1 + earlier_count)
    if len(list_initial_members(context.config)) == 1:
        return await asyncio.sleep(remaining_s)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(remaining_s + MAX_QUORUM_WAIT_S):
            while remaining_s > 0:
                await asyncio.sleep(POLL_INTERVAL_S)
                if await are_peers_a_quorum():
                    remaining_s -= POLL_INTERVAL_S
