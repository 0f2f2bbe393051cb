"""`gridtwin credentials`: issue, revoke and list credentials while the cluster runs."""

from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gridtwin.cli.connections import Connections, create_context, run_operation
from gridtwin.cli.options import ConfigArgument
from gridtwin.errors import InvalidInputError, NotFoundError

if TYPE_CHECKING:
    from gridtwin.model.system import System
    from gridtwin.runtime.config import ClusterConfig

NameArgument = Annotated[str, typer.Argument(help="A person's name, or a gateway's ID.")]


class RoleName(StrEnum):
    VIEWER = "viewer"
    OPERATOR = "operator"
    ADMINISTRATOR = "administrator"
    GATEWAY = "gateway"


class RotationStep(StrEnum):
    ADD = "add"
    SWITCH = "switch"
    RETIRE = "retire"


async def _wait_for_nodes(cluster: Connections) -> None:
    from gridtwin.cluster.revocations import REPLY_COUNT, wait_for_copies

    if not await wait_for_copies(cluster.config, cluster.peers, cluster.registry):
        typer.echo(
            f"warning: fewer than {REPLY_COUNT} log and API nodes have confirmed the change, so a loss of the "
            "metadata store could undo it; start them, or run `gridtwin metadata snapshot`",
            err=True,
        )


def issue_credential(
    config_path: ConfigArgument,
    name: NameArgument,
    role: Annotated[RoleName, typer.Option(help="What the credential permits.")],
    output: Annotated[Path, typer.Option(help="The connection profile to write; only its owner can read it.")],
    address: Annotated[
        list[str] | None, typer.Option(help="HOST:PORT of a proxy or NAT to dial instead of the nodes; repeatable.")
    ] = None,
) -> None:
    """Write a connection profile with a new credential. Earlier credentials of NAME stop working."""
    import os

    from msgspec.structs import replace

    from gridtwin.cluster.initialization import create_profile
    from gridtwin.log.membership import fetch_membership
    from gridtwin.runtime.config_file import load_config, parse_public_address
    from gridtwin.runtime.profile import save_profile
    from gridtwin.runtime.security import is_loopback

    config = load_config(config_path)
    if output.is_dir() or not os.access(output.absolute().parent, os.W_OK):
        raise InvalidInputError(f"output={str(output)!r} is not a file in a writable directory")
    shard = _get_gateway_shard(config, name) if role == RoleName.GATEWAY else None
    addresses = tuple(parse_public_address(config, text) for text in address or ())
    if shard is not None and not addresses:
        membership, _ = run_operation(config, lambda cluster: fetch_membership(cluster.store, config, shard))
        addresses = tuple(node.public_address for node in membership.members)

    async def issue(cluster: Connections) -> None:
        profile = create_profile(config, await cluster.registry.issue(cluster.store, role.value, name), shard)
        tls = "always" if address and not is_loopback(config.nodes[0].host) else profile.tls  # Also through a tunnel.
        # The earlier credential is invalid already, and the wait may be interrupted.
        save_profile(replace(profile, addresses=addresses or profile.addresses, tls=tls), output)
        await _wait_for_nodes(cluster)

    run_operation(config, issue)
    typer.echo(f"Wrote {output} for {name} with role {role}")


def revoke_credential(
    config_path: ConfigArgument,
    name: NameArgument,
    gateway: Annotated[bool, typer.Option("--gateway", help="NAME is a gateway's ID.")] = False,
) -> None:
    """Revoke the credential of NAME, and close its open connections within about a second."""
    from gridtwin.cluster.initialization import get_gateway_shards
    from gridtwin.rollout.apply import load_cluster_model
    from gridtwin.runtime.config_file import load_config
    from gridtwin.runtime.credentials import fetch_min_generation

    config = load_config(config_path)
    if gateway:
        _get_gateway_shard(config, name)

    async def revoke(cluster: Connections) -> None:
        registry, store = cluster.registry, cluster.store
        await registry.refresh_if_changed(store)
        if not gateway and name not in registry.get_people():
            is_restored = await fetch_min_generation(store) > 0
            if not is_restored or name in get_gateway_shards(config, await load_cluster_model(create_context(cluster))):
                raise NotFoundError(f"no person has name={name!r}; for a gateway, add --gateway")
            typer.echo(
                f"No person has name={name!r}, but a restore may have forgotten one; check the spelling", err=True
            )
        await registry.revoke(store, name, is_gateway=gateway)
        await _wait_for_nodes(cluster)

    run_operation(config, revoke)
    typer.echo(f"Revoked {name}")


def list_credentials(config_path: ConfigArgument) -> None:
    """List all people, and the gateways whose initial credential has been replaced or revoked."""
    from gridtwin.runtime.config_file import load_config

    async def print_records(cluster: Connections) -> None:
        registry = cluster.registry
        await registry.refresh_if_changed(cluster.store)
        gateways = [record for record in registry.get_records() if record.principal.role == "gateway"]
        for record in (*registry.get_people().values(), *gateways):
            typer.echo(f"{'revoked' if record.is_revoked else record.principal.role:<14}{record.principal.name}")

    run_operation(load_config(config_path), print_records)


def rotate_key(
    config_path: ConfigArgument, step: Annotated[RotationStep, typer.Argument(help="Run the steps in this order.")]
) -> None:
    """Replace the cluster key. After each step, mirror the secrets to every machine and run `cluster restart`."""
    from gridtwin.cluster import key_rotation
    from gridtwin.cluster.initialization import CLIENTS_DIRECTORY_NAME, save_profiles
    from gridtwin.log.administration import fetch_memberships
    from gridtwin.runtime.config_file import load_config, resolve_config_path
    from gridtwin.runtime.security import Security

    config = load_config(config_path)
    paths = Security.from_config(config).paths
    if step == RotationStep.ADD:
        key_rotation.add_key(paths)
    elif step == RotationStep.RETIRE:
        key_rotation.retire_key(paths)
    else:
        system = _load_model(config)
        registry = key_rotation.create_next_registry(paths)
        run_operation(config, lambda cluster: registry.refresh_if_changed(cluster.store))
        directory = resolve_config_path(config_path).parent / CLIENTS_DIRECTORY_NAME
        memberships = run_operation(config, lambda cluster: fetch_memberships(cluster.store, config))
        save_profiles(config, system, registry, directory, memberships)
        key_rotation.switch_key(paths)
        typer.echo(f"Rewrote the profiles in {directory}. Distribute them, and issue every other credential again.")
    typer.echo(
        f"Now mirror the cluster*.key files in {paths.directory} to every machine, and run `gridtwin cluster restart`."
    )


def _load_model(config: "ClusterConfig") -> "System":
    from gridtwin.rollout.apply import load_cluster_model

    return run_operation(config, lambda cluster: load_cluster_model(create_context(cluster)))


def _get_gateway_shard(config: "ClusterConfig", gateway_id: str) -> int:
    from gridtwin.cluster.initialization import get_gateway_shards

    shards = get_gateway_shards(config, _load_model(config))
    if gateway_id not in shards:
        raise NotFoundError(f"gateway_id={gateway_id!r} is not in the cluster's model")
    return shards[gateway_id]


def register(app: typer.Typer) -> None:
    group = typer.Typer(no_args_is_help=True, help="Issue, revoke and list the credentials of people and gateways.")
    group.command("issue")(issue_credential)
    group.command("revoke")(revoke_credential)
    group.command("list")(list_credentials)
    group.command("rotate-key")(rotate_key)
    app.add_typer(group, name="credentials")
