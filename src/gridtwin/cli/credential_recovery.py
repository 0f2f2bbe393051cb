"""`gridtwin credentials confirm` and `upgrade`, which give a restored or an old cluster its first registry."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gridtwin.cli.connections import Connections, run_operation
from gridtwin.cli.options import ConfigArgument
from gridtwin.errors import InvalidInputError, NotFoundError

if TYPE_CHECKING:
    from gridtwin.runtime.config import ClusterConfig


def confirm_credentials(
    config_path: ConfigArgument,
    sources: Annotated[
        list[Path] | None,
        typer.Option("--from", help="A surviving directory of the earlier cluster, or of its nodes' data; repeatable."),
    ] = None,
    without: Annotated[
        list[str] | None, typer.Option(help="A person or gateway that was revoked or replaced later; repeatable.")
    ] = None,
) -> None:
    """After a restore, make the newest credentials that were found valid again. The cluster need not be running."""
    from gridtwin.backup.secret_files import describe_registry
    from gridtwin.cluster.confirmation import confirm_registry, find_registries, read_candidates, select_registry
    from gridtwin.cluster.credential_upgrade import format_names
    from gridtwin.runtime.config_file import load_config
    from gridtwin.runtime.credentials import format_subject
    from gridtwin.runtime.secret_paths import SecretPaths

    config = load_config(config_path)
    paths = SecretPaths.from_config(config)
    if paths.registry.exists() or not (candidates := read_candidates(paths)):
        if sources or without or not paths.ca_key.exists():
            raise InvalidInputError(
                f"{paths.directory} has no unconfirmed credentials; use `gridtwin credentials revoke`"
            )
        typer.echo("The credentials are confirmed already")
        _distribute_registry(config)  # The earlier command may have been interrupted.
        return
    registry, withdrawn = select_registry(
        candidates + [item for path in sources or () for item in find_registries(path, paths)]
    )
    for name in without or ():
        if not (
            subjects := {format_subject(name, is_gateway=kind) for kind in (False, True)} & registry.entries.keys()
        ):
            raise NotFoundError(f"no person or gateway has name={name!r}, so no credential of it would be valid")
        registry = registry.revoke_subjects(*subjects)
    confirm_registry(config, registry)
    typer.echo(f"The valid credentials are now {describe_registry(registry)}")
    if withdrawn:
        names = format_names([entry.name for entry in withdrawn])
        typer.echo(f"except these, which another restore or the partner has revoked or replaced: {names}")
    _distribute_registry(config)


def _distribute_registry(config: "ClusterConfig") -> None:
    from gridtwin.backup.registry_copies import copy_to_key_directories
    from gridtwin.cli.registry_changes import create_editor, report_warning
    from gridtwin.cluster.credential_upgrade import format_names

    async def distribute(cluster: Connections) -> list[str]:
        if (signed := cluster.security.credentials.signed) is None:
            return []
        copy_to_key_directories(signed, cluster.security.credentials.ca_certificate, report_warning)
        return await create_editor(cluster).distribute_registry(config.nodes, retries=False)

    if names_left := run_operation(config, distribute):
        typer.echo(f"These nodes get them from the others, or from their next export: {format_names(names_left)}")


def upgrade_credentials(
    config_path: ConfigArgument,
    force: Annotated[bool, typer.Option("--force", help="Lock out the nodes that are down or not exported.")] = False,
) -> None:
    """Retire the cluster.key of a cluster from 0.4.0 or earlier. Credentials stay valid; browser sessions end.

    It exits with 1 while a host still has the key.
    """
    import asyncio

    from gridtwin.cli.registry_changes import upgrade_if_needed
    from gridtwin.cluster.control import fetch_statuses
    from gridtwin.cluster.credential_upgrade import format_names, has_credential_status
    from gridtwin.runtime.config_file import load_config

    config = load_config(config_path)
    run_operation(config, lambda cluster: upgrade_if_needed(cluster, is_forced=force))
    statuses = asyncio.run(fetch_statuses(config))
    if hosts := sorted({status.host for status in statuses if has_credential_status(status, "has_cluster_key")}):
        raise InvalidInputError(
            f"delete secrets/cluster*.key on these hosts, whose nodes cannot: {format_names(hosts)}"
        )
    typer.echo("No running node uses or holds cluster.key")
