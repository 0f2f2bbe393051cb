"""Replaces the cluster key of 0.4.0 or earlier by a registry that lists the same credentials."""

from collections.abc import Sequence

from gridtwin.cluster.registry_editor import RegistryEditor
from gridtwin.errors import UnavailableError
from gridtwin.model.catalog import PointCatalog
from gridtwin.rollout.apply import load_cluster_model
from gridtwin.runtime.certificates import read_host_serials
from gridtwin.runtime.cluster_key import delete_cluster_keys
from gridtwin.runtime.context import NodeContext
from gridtwin.runtime.registry import Registry, SignedRegistry
from gridtwin.runtime.status import NodeStatus

MAX_LISTED_NODE_COUNT = 20


def format_names(names: Sequence[str]) -> str:
    rest = f" and {len(names) - MAX_LISTED_NODE_COUNT} more" if len(names) > MAX_LISTED_NODE_COUNT else ""
    return ", ".join(names[:MAX_LISTED_NODE_COUNT]) + rest


def has_credential_status(status: NodeStatus, name: str) -> bool:
    details = status.process.details if status.process else {}
    return bool(details.get("access", {}).get("credentials", {}).get(name))


def describe_pending_steps(statuses: Sequence[NodeStatus]) -> list[str]:
    """Return the lines for `gridtwin cluster status`."""
    running = [status for status in statuses if status.process and "access" in status.process.details]
    if any(has_credential_status(status, "has_cluster_key") for status in running):
        return ["Whoever reads a host's cluster.key can act as anyone; run `gridtwin credentials upgrade`"]
    if running and not any(has_credential_status(status, "registry_number") for status in running):
        return ["No credential is valid after the restore; run `gridtwin credentials confirm`"]
    return []


def require_node_certificates(statuses: Sequence[NodeStatus]) -> None:
    """The other nodes would lock these out."""
    if names := [status.name for status in statuses if not has_credential_status(status, "has_node_certificate")]:
        raise UnavailableError(
            f"the cluster still uses cluster.key, and these nodes are down or have no certificate of their own: "
            f"{format_names(names)}. Export their hosts again and restart them, or run `gridtwin credentials upgrade "
            "--force`, which locks them out until then"
        )


async def convert_current_credentials(context: NodeContext) -> Registry:
    """`context` is the administrator's, which has the cluster key and no registry."""
    verifier = context.security.credentials
    keys, gateway_ids = verifier.cluster_keys, PointCatalog(await load_cluster_model(context)).newest_gateway_keys
    assert keys is not None
    await verifier.records.refresh_if_changed(context.metadata)
    return keys.convert_credentials(verifier.records.get_records(), gateway_ids)


async def upgrade_credentials(context: NodeContext, editor: RegistryEditor) -> SignedRegistry:
    converted = (await convert_current_credentials(context)).revoke_serials(read_host_serials(context.security.paths))
    signed = await editor.change_registry(lambda registry: registry if registry.number else converted)
    delete_cluster_keys(context.security.paths)
    return signed
