"""`gridtwin centre`: pair two clusters, so that either control centre can be lost."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gridtwin.cli.connections import Connections, create_context, run_operation
from gridtwin.cli.options import ConfigArgument
from gridtwin.errors import InvalidInputError

if TYPE_CHECKING:
    from gridtwin.model.system import System
    from gridtwin.runtime.partner import Partner
    from gridtwin.runtime.registry import Registry

NamesOption = Annotated[
    str | None, typer.Option(help="FIRST,SECOND: what operators see.", show_default="the directories' names")
]


def read_first_centre(config_path: Path) -> "tuple[System, Registry]":
    """Return the active model and the credentials of a running cluster, for `cluster init --pair-with`."""
    from dataclasses import replace

    from gridtwin.cli.registry_changes import create_editor, upgrade_if_needed
    from gridtwin.model.storage import compute_content_hash
    from gridtwin.rollout.apply import load_cluster_model
    from gridtwin.runtime.config_file import load_config
    from gridtwin.runtime.status import require_one_release

    async def read_centre(cluster: Connections) -> "tuple[System, Registry]":
        await require_one_release(cluster.config, cluster.peers, "pair the cluster")
        await upgrade_if_needed(cluster)
        await create_editor(cluster).fetch_registry()
        return await load_cluster_model(create_context(cluster)), cluster.security.credentials.registry

    system, registry = run_operation(load_config(config_path), read_centre)
    if system.shard_map is not None:  # The keys stay, so that each gateway has the same wire indices at both centres.
        system = replace(system, shard_map=None)
        system = replace(system, content_hash=compute_content_hash(system))
    return system, registry


def pair_centres(
    config_path: ConfigArgument,
    partner_path: Annotated[
        Path, typer.Argument(metavar="PARTNER", help="The other centre's directory, or an export of one of its hosts.")
    ],
    centre_names: NamesOption = None,
) -> None:
    """Make this running cluster copy from PARTNER and accept its credentials, in place of any earlier partner.

    Run it after `cluster init --pair-with`, and after PARTNER has been restored on other hosts.
    """
    from gridtwin.cluster import pairing
    from gridtwin.runtime.config_file import load_config

    config, other_config = load_config(config_path), load_config(partner_path)
    registry, other = pairing.read_directory_registry(config), pairing.read_directory_registry(other_config)
    own = pairing.describe_partner(config, "", "")
    if own.ca_certificate == pairing.describe_partner(other_config, "", "").ca_certificate:
        raise InvalidInputError(f"partner={str(partner_path)!r} is this cluster, or a restore of it")
    is_expected = other.partner is not None and other.partner.ca_certificate == own.ca_certificate
    if not is_expected and registry.list_digests().isdisjoint(other.list_digests()):
        raise InvalidInputError(
            f"partner={str(partner_path)!r} shares no credential with this cluster, so each would revoke the other's; "
            "create the second centre with `gridtwin cluster init --pair-with`"
        )
    if other.partner is not None and is_expected:
        names = other.partner.name, other.partner.own_name
        if centre_names not in (None, ",".join(names)):
            raise InvalidInputError(f"centre_names={centre_names!r}; expected {','.join(names)!r}, as at the partner")
    else:
        names = pairing.choose_names(centre_names, config_path, partner_path)
    _set_partner(config_path, pairing.describe_partner(other_config, names[1], names[0]))
    typer.echo(f"Paired {names[0]} with {names[1]}. Give every gateway and person a profile that names both.")
    if not is_expected:
        typer.echo("Now run the same command at the partner, with the directories and names exchanged.")


def unpair_centre(config_path: ConfigArgument) -> None:
    """Stop copying from the partner, and stop warning that overrides may be outdated. Its credentials stay valid.

    Run it only if the partner is gone for good, or at both centres.
    """
    _set_partner(config_path, None)
    typer.echo("Unpaired. Update the profiles of gateways and people, or gateways keep spooling for the partner.")


def _set_partner(config_path: Path, partner: "Partner | None") -> None:
    from msgspec.structs import replace

    from gridtwin.cli.registry_changes import change_registry
    from gridtwin.cluster import pairing
    from gridtwin.runtime.config_file import load_config
    from gridtwin.runtime.status import require_one_release

    config = load_config(config_path)

    async def set_partner(cluster: Connections) -> None:
        await require_one_release(config, cluster.peers, "change the partner")
        async with change_registry(cluster, lambda registry: replace(registry, partner=partner)):
            for path in pairing.list_client_profiles(config_path):
                pairing.update_partner(path, config, partner)

    run_operation(config, set_partner)


def update_profiles(
    config_path: ConfigArgument,
    paths: Annotated[list[Path], typer.Argument(metavar="PROFILE...", help="Profiles of people or gateways.")],
) -> None:
    """Rewrite profiles so that they name the present partner, or none. Their credentials stay the same."""
    from gridtwin.cli.registry_changes import create_editor
    from gridtwin.cluster.pairing import update_partner
    from gridtwin.runtime.config_file import load_config

    async def fetch_partner(cluster: Connections) -> "Partner | None":
        await create_editor(cluster).fetch_registry()
        return cluster.security.credentials.registry.partner

    config = load_config(config_path)
    partner = run_operation(config, fetch_partner)
    for path in paths:
        update_partner(path, config, partner)
    typer.echo(f"Updated {len(paths)} files; restart the programs that use them")


def show_centre_status(config_path: ConfigArgument) -> None:
    """Show whether each API node copies from the partner. Exits with 1 unless all do."""
    from gridtwin.cluster.pairing import fetch_copy_statuses
    from gridtwin.runtime.config_file import load_config

    config = load_config(config_path)
    statuses = run_operation(config, lambda cluster: fetch_copy_statuses(config, cluster.peers))
    if not statuses:
        typer.echo("No running API node has a partner")
    for name, status in statuses.items():
        lines = [f"{name}: {subject}: {text}" for subject, text in status.problems.items()]
        typer.echo("\n".join(lines) or f"{name}: overrides, alarm commands, credentials and the model are in step")
    if not statuses or any(status.problems for status in statuses.values()):
        raise typer.Exit(1)


def register(app: typer.Typer) -> None:
    group = typer.Typer(no_args_is_help=True, help="Pair the clusters of two control centres.")
    group.command("pair")(pair_centres)
    group.command("unpair")(unpair_centre)
    group.command("profiles")(update_profiles)
    group.command("status")(show_centre_status)
    app.add_typer(group, name="centre")
