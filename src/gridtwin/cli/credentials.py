"""`gridtwin credentials`: issue, revoke and list credentials while the cluster runs."""

from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gridtwin.cli.backup import recover_administrator_directory
from gridtwin.cli.connections import Connections, create_context, run_operation
from gridtwin.cli.credential_recovery import confirm_credentials, upgrade_credentials
from gridtwin.cli.options import ConfigArgument
from gridtwin.errors import InvalidInputError, NotFoundError

if TYPE_CHECKING:
    from gridtwin.runtime.config import ClusterConfig
    from gridtwin.runtime.registry import Registry


class RoleName(StrEnum):
    VIEWER = "viewer"
    OPERATOR = "operator"
    ADMINISTRATOR = "administrator"
    GATEWAY = "gateway"


class RotationStep(StrEnum):
    ADD = "add"
    SWITCH = "switch"
    RETIRE = "retire"


def issue_credential(
    config_path: ConfigArgument,
    name: Annotated[str, typer.Argument(help="A person's name, or a gateway's ID.")],
    role: Annotated[RoleName, typer.Option(help="What the credential permits.")],
    output: Annotated[Path, typer.Option(help="The connection profile to write; only its owner can read it.")],
    address: Annotated[
        list[str] | None, typer.Option(help="HOST:PORT of a proxy or NAT to dial instead of the nodes; repeatable.")
    ] = None,
) -> None:
    """Write a connection profile with a new credential. Earlier credentials of NAME stop working.

    During a rotation, the one from before `switch` works until `retire`, unless its role differs.
    """
    import os

    from msgspec.structs import replace

    from gridtwin.cli.registry_changes import change_registry
    from gridtwin.cluster.initialization import create_profile
    from gridtwin.log.membership import fetch_membership
    from gridtwin.runtime.config_file import load_config, parse_public_address
    from gridtwin.runtime.credentials import parse_principal, validate_name
    from gridtwin.runtime.profile import save_profile
    from gridtwin.runtime.tls_policy import is_loopback

    config = load_config(config_path)
    validate_name(name)
    if output.is_dir() or not os.access(output.absolute().parent, os.W_OK):
        raise InvalidInputError(f"output={str(output)!r} is not a file in a writable directory")
    shard = _get_gateway_shard(config, name) if role == RoleName.GATEWAY else None
    addresses = tuple(parse_public_address(config, text) for text in address or ())
    if shard is not None and not addresses:
        membership, _ = run_operation(config, lambda cluster: fetch_membership(cluster.store, config, shard))
        addresses = tuple(node.public_address for node in membership.members)
    credential = ""

    def add_credential(registry: "Registry") -> "Registry":
        nonlocal credential
        return registry.add_credentials([credential := registry.create_credential(role.value, name)])

    async def issue(cluster: Connections) -> None:
        async with change_registry(cluster, add_credential) as signed:
            profile = create_profile(config, credential, shard)
            tls = "always" if address and not is_loopback(config.nodes[0].host) else profile.tls  # Also in a tunnel.
            save_profile(replace(profile, addresses=addresses or profile.addresses, tls=tls), output)
        if sum(entry.is_valid for entry in signed.registry.entries[parse_principal(credential).subject]) > 1:
            typer.echo(f"The earlier credential of {name} works until `rotate-key retire`; if it has leaked, revoke it")

    run_operation(config, issue)
    typer.echo(f"Wrote {output} for {name} with role {role}")


def revoke_credential(
    config_path: ConfigArgument,
    name: Annotated[str, typer.Argument(help="A person's name, a gateway's ID or a host.")],
    gateway: Annotated[bool, typer.Option("--gateway", help="NAME is a gateway's ID.")] = False,
    host: Annotated[bool, typer.Option("--host", help="NAME is a host: revoke its nodes' certificates.")] = False,
) -> None:
    """Revoke the credential of NAME, and close its open connections. It names the nodes that do not confirm that."""
    from gridtwin.cli.registry_changes import change_registry
    from gridtwin.runtime.certificates import find_serials_of_host
    from gridtwin.runtime.config_file import load_config
    from gridtwin.runtime.credentials import format_subject
    from gridtwin.runtime.secret_paths import SecretPaths

    config = load_config(config_path)
    paths, subject = SecretPaths.from_config(config), format_subject(name, is_gateway=gateway)
    if host and gateway:
        raise InvalidInputError("expected only one of --gateway and --host")
    if host and {node.host for node in config.nodes} == {name}:
        raise InvalidInputError(f"host={name!r} is the cluster's only one, so revoking it would stop every node")

    def revoke_host(registry: "Registry") -> "Registry":
        serials = find_serials_of_host(paths, name)
        if not serials and all(node.host != name for node in config.nodes):
            raise NotFoundError(f"no certificate was issued to host={name!r}")
        return registry.revoke_host(name, serials)

    def revoke_subject(registry: "Registry") -> "Registry":
        if subject not in registry.entries:
            hint = "" if gateway else "; for a gateway, add --gateway"
            raise NotFoundError(f"no {'gateway' if gateway else 'person'} has name={name!r}{hint}")
        return registry.revoke_subjects(subject)

    async def revoke(cluster: Connections) -> None:
        async with change_registry(cluster, revoke_host if host else revoke_subject, name if host else None):
            for path in paths.list_node_certificates(name) if host else ():
                path.unlink()

    run_operation(config, revoke)
    typer.echo(f"Revoked {name}" + ("; `gridtwin cluster export-host` issues new certificates" if host else ""))


def list_credentials(config_path: ConfigArgument) -> None:
    """List all people, and the gateways whose initial credential has been replaced or revoked."""
    from gridtwin.cli.registry_changes import create_editor
    from gridtwin.runtime.config_file import load_config

    async def fetch_registry(cluster: Connections) -> "Registry":
        verifier = cluster.security.credentials
        if await create_editor(cluster).fetch_registry() is None and verifier.cluster_keys is not None:
            await verifier.records.refresh_if_changed(cluster.store)
            return verifier.cluster_keys.convert_credentials(verifier.records.get_records(), ())
        return verifier.registry

    registry = run_operation(load_config(config_path), fetch_registry)
    latest = [entries[-1] for entries in registry.entries.values()]
    for entry in sorted(latest, key=lambda entry: (entry.role == "gateway", entry.name)):
        if entry.role != "gateway" or entry.generation or not entry.is_valid:
            typer.echo(f"{entry.role if entry.is_valid else 'revoked':<14}{entry.name}")
    if count := sum(entry.is_valid and entry.is_derived for entries in registry.entries.values() for entry in entries):
        typer.echo(f"{count} credentials can be computed from any copy of cluster.key; see `rotate-key`", err=True)


def rotate_credentials(
    config_path: ConfigArgument, step: Annotated[RotationStep, typer.Argument(help="`switch`, and later `retire`.")]
) -> None:
    """Replace all credentials without a pause.

    `switch` writes new ones to clients/, and `retire` revokes all that were issued before it.
    """
    from gridtwin.cli.registry_changes import change_registry
    from gridtwin.cluster.initialization import CLIENTS_DIRECTORY_NAME, save_profiles
    from gridtwin.cluster.rotation import begin_rotation, finish_rotation
    from gridtwin.log.administration import fetch_memberships
    from gridtwin.rollout.apply import load_cluster_model
    from gridtwin.runtime.config_file import load_config, resolve_config_path

    config, directory = load_config(config_path), resolve_config_path(config_path).parent / CLIENTS_DIRECTORY_NAME
    credentials: list[str] = []

    def add_credentials(registry: "Registry") -> "Registry":
        registry, credentials[:] = begin_rotation(registry)
        return registry

    async def switch(cluster: Connections) -> None:
        system = await load_cluster_model(create_context(cluster))
        memberships = await fetch_memberships(cluster.store, config)
        async with change_registry(cluster, add_credentials):
            save_profiles(config, system, credentials, directory, memberships)
        typer.echo(f"Rewrote the profiles in {directory}. Distribute them, and issue every other credential again.")

    async def retire(cluster: Connections) -> None:
        async with change_registry(cluster, finish_rotation):
            typer.echo("Revoked the credentials from before the step `switch`")

    if step == RotationStep.ADD:  # For scripts that follow the three steps of 0.4.0.
        typer.echo("Nodes no longer need this step; continue with `switch`")
    else:
        run_operation(config, switch if step == RotationStep.SWITCH else retire)


def _get_gateway_shard(config: "ClusterConfig", gateway_id: str) -> int:
    from gridtwin.cluster.initialization import get_gateway_shards
    from gridtwin.rollout.apply import load_cluster_model

    system = run_operation(config, lambda cluster: load_cluster_model(create_context(cluster)))
    if gateway_id not in (shards := get_gateway_shards(config, system)):
        raise NotFoundError(f"gateway_id={gateway_id!r} is not in the cluster's model")
    return shards[gateway_id]


def register(app: typer.Typer) -> None:
    group = typer.Typer(no_args_is_help=True, help="Issue, revoke and list the credentials of people and gateways.")
    group.command("issue")(issue_credential)
    group.command("revoke")(revoke_credential)
    group.command("list")(list_credentials)
    group.command("rotate-key")(rotate_credentials)
    group.command("confirm")(confirm_credentials)
    group.command("upgrade")(upgrade_credentials)
    group.command("recover")(recover_administrator_directory)
    app.add_typer(group, name="credentials")
