"""What every command that changes the registry of credentials does before and after its change."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable

import typer

from gridtwin.backup.registry_copies import copy_to_backup, copy_to_key_directories
from gridtwin.cli.connections import Connections, create_context
from gridtwin.cluster.control import fetch_statuses
from gridtwin.cluster.credential_upgrade import require_node_certificates, upgrade_credentials
from gridtwin.cluster.node_list import merge_nodes
from gridtwin.cluster.pairing import wait_for_partner
from gridtwin.cluster.registry_editor import RegistryEditor
from gridtwin.runtime.authority import Authority
from gridtwin.runtime.registry import Registry, SignedRegistry

PARTNER_TIMEOUT_S = 5.0


def report_warning(message: str) -> None:
    typer.echo(message, err=True)


def create_editor(cluster: Connections) -> RegistryEditor:
    return RegistryEditor(cluster.config, cluster.security, cluster.store, cluster.peers)


async def upgrade_if_needed(cluster: Connections, *, is_forced: bool = False) -> None:
    Authority(cluster.security.paths)  # Refuses a host's directory.
    editor = create_editor(cluster)
    if cluster.security.credentials.cluster_keys is not None and await editor.fetch_registry() is None:
        if not is_forced:
            require_node_certificates(await fetch_statuses(cluster.config))
        await publish_registry(cluster, await upgrade_credentials(create_context(cluster), editor))
        report_warning("Retired cluster.key. All credentials stay valid, but browsers must sign in again.")


@contextlib.asynccontextmanager
async def change_registry(
    cluster: Connections, change: Callable[[Registry], Registry], excluded_host: str | None = None
) -> AsyncIterator[SignedRegistry]:
    """The body runs once the change is stored, and before the wait for the nodes, which may be interrupted."""
    await upgrade_if_needed(cluster)
    signed = await create_editor(cluster).change_registry(change)
    try:
        yield signed
    finally:
        await publish_registry(cluster, signed, excluded_host)


async def publish_registry(cluster: Connections, signed: SignedRegistry, excluded_host: str | None = None) -> None:
    try:
        copy_to_key_directories(signed, cluster.security.credentials.ca_certificate, report_warning)
    finally:
        nodes = [node for node in merge_nodes(cluster.config, signed.registry).nodes if node.host != excluded_host]
        names, _ = await asyncio.gather(
            create_editor(cluster).distribute_registry(nodes), asyncio.to_thread(copy_to_backup, signed, report_warning)
        )
        if names:
            report_warning(
                f"warning: these nodes have not confirmed the change: {', '.join(names)}. One that is running accepts "
                "the earlier credentials until it reaches the metadata store or another node"
            )
        if (partner := signed.registry.partner) is not None and not await wait_for_partner(
            cluster.config,
            cluster.peers,
            lambda status: status.confirmed_registry >= signed.registry.order,
            PARTNER_TIMEOUT_S,
        ):
            report_warning(
                f"warning: centre {partner.name} has not confirmed the change, and copies it once it can. If it is "
                "running but cut off, it accepts the earlier credentials until then; repeat a revocation there"
            )
