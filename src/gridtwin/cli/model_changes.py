"""`gridtwin model apply` and `gridtwin model list`."""

from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gridtwin.cli.connections import Connections, create_context, run_operation
from gridtwin.cli.options import ConfigArgument, print_progress
from gridtwin.runtime.process import suspend_garbage_collection

if TYPE_CHECKING:
    from gridtwin.log.membership import Membership
    from gridtwin.model.system import System


@suspend_garbage_collection()
def apply_model(
    config_path: ConfigArgument,
    model: Annotated[Path, typer.Option(help="The whole new model, in any format of `model import`.")],
    sensors: Annotated[Path | None, typer.Option(help="The whole new sensor CSV; by default the model's own.")] = None,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Validate and print the difference only.")] = False,
    timeout_s: Annotated[float, typer.Option(min=0, help="How long to wait for the nodes.")] = 120.0,
    frequency_hz: Annotated[float | None, typer.Option(help="For a model that needs one and has none.")] = None,
    end_overrides: Annotated[bool, typer.Option("--end-overrides", help="Apply even if overrides end.")] = False,
    end_doubts: Annotated[
        bool, typer.Option("--end-doubts", help="Apply even if contradicted breakers lose their sensors.")
    ] = False,
) -> None:
    """Change the model of a running cluster at one version boundary. Applying the old files undoes a change."""
    import asyncio

    from gridtwin.cli.registry_changes import create_editor, upgrade_if_needed
    from gridtwin.errors import InvalidInputError
    from gridtwin.log.administration import fetch_memberships
    from gridtwin.model.catalog import PointCatalog
    from gridtwin.model.importers.system import read_cluster_model
    from gridtwin.rollout.apply import GuardWithCheck, ModelRollout
    from gridtwin.rollout.difference import compare_models, format_differences
    from gridtwin.rollout.doubts import DoubtGuard
    from gridtwin.rollout.overrides import OverrideGuard
    from gridtwin.rollout.stamps import choose_stamp_us, read_partner_state, read_stamp
    from gridtwin.rollout.successor import build_successor
    from gridtwin.runtime.config_file import load_config
    from gridtwin.runtime.credentials import format_subject
    from gridtwin.runtime.status import require_one_release

    config = load_config(config_path)
    notes: list[str] = []
    grid, sensor_table = read_cluster_model(model, sensors, frequency_hz, notes)
    for note in notes:
        typer.echo(note, err=True)

    def review_ended_overrides(lines: list[str]) -> None:
        typer.echo("\n".join([f"overrides: {len(lines)} end", *lines]))
        if not dry_run and not end_overrides:
            raise InvalidInputError(
                f"the change would end {len(lines)} overrides, so nothing was changed; tell their authors, "
                "pass --end-overrides, and have those that still hold entered again"
            )

    def review_ended_doubts(lines: list[str]) -> None:
        typer.echo("\n".join([f"doubts: {len(lines)} end", *lines]))
        if not dry_run and not end_doubts:
            raise InvalidInputError(
                f"the change would trust the positions of {len(lines)} contradicted breakers, so nothing was changed; "
                "keep their sensors, or have them inspected and give the model their true status. If a report is "
                "right, pass --end-doubts"
            )

    async def add_missing_profiles(cluster: Connections, rollout: ModelRollout, system: "System") -> None:
        verifier, gateway_ids = cluster.security.credentials, map(bytes.decode, system.sensors.gateway_id.tolist())
        missing_ids = {
            name for name in gateway_ids if format_subject(name, is_gateway=True) not in verifier.registry.entries
        }
        if missing_ids and verifier.signed is not None:
            memberships = await rollout.retry_request(lambda: fetch_memberships(cluster.store, config))
            await rollout.retry_request(
                _prepare_gateway_profiles(config_path, cluster, missing_ids, system, memberships)
            )

    async def change_model(cluster: Connections) -> None:
        context = create_context(cluster)
        rollout = ModelRollout(context, timeout_s, print_progress)
        base, previous = await rollout.read_active_model()
        await rollout.retry_request(create_editor(cluster).fetch_registry)  # The directory's may name no partner.
        system = await asyncio.to_thread(build_successor, previous, grid, sensor_table)
        if not (differences := await asyncio.to_thread(compare_models, previous, system)):
            typer.echo(f"No difference from the active model {previous.content_hash}")
            if not dry_run:  # An earlier command may have been interrupted after the activation.
                await add_missing_profiles(cluster, rollout, previous)
            return
        typer.echo("\n".join(format_differences(differences)))
        overrides = OverrideGuard(context, base, previous, system, review_ended_overrides)
        await rollout.retry_request(overrides.review_overrides)
        doubts = DoubtGuard(context, previous, system, review_ended_doubts)
        await rollout.retry_request(doubts.review_doubts)
        if dry_run:
            typer.echo("Dry run: the model is valid, and nothing was changed")
            return
        await require_one_release(config, cluster.peers, "change the model")
        if PointCatalog(system).newest_gateway_keys.keys() - PointCatalog(previous).newest_gateway_keys.keys():
            await upgrade_if_needed(cluster)
        own = await rollout.retry_request(lambda: read_stamp(context))
        partner_state = await rollout.retry_request(lambda: read_partner_state(context))
        stamp_us = choose_stamp_us(own.stamp_us, partner_state, context.clock.get_time_us())
        activation = await rollout.apply_model(base, system, GuardWithCheck(overrides, doubts.review_doubts), stamp_us)
        typer.echo(f"Model {system.content_hash} is active from version {activation.first_version}")
        if (partner := cluster.security.credentials.registry.partner) is not None:
            typer.echo(
                f"Centre {partner.name} keeps its newer model, which replaces this one as soon as it can be copied"
                if stamp_us < partner_state.stamp_us
                else f"Centre {partner.name} copies it by itself; `gridtwin centre status` shows when it has"
            )
        await add_missing_profiles(cluster, rollout, system)

    run_operation(config, change_model)


def _prepare_gateway_profiles(
    config_path: Path, cluster: Connections, added_ids: set[str], system: "System", memberships: "list[Membership]"
) -> Callable[[], Awaitable[None]]:
    """Return a repeatable operation. It skips the gateways that the registry has already, as after a restore."""
    from gridtwin.cli.registry_changes import change_registry
    from gridtwin.cluster.initialization import create_gateway_profiles, get_profile_path
    from gridtwin.runtime.config_file import resolve_config_path
    from gridtwin.runtime.credentials import parse_principal
    from gridtwin.runtime.profile import load_gateway_profiles, save_gateway_profiles
    from gridtwin.runtime.registry import Registry, compute_digest

    path = get_profile_path(resolve_config_path(config_path), "gateways")
    credentials = [Registry(None).create_credential("gateway", gateway_id) for gateway_id in sorted(added_ids)]

    def add_credentials(registry: Registry) -> Registry:
        return registry.add_credentials(
            item for item in credentials if parse_principal(item).subject not in registry.entries
        )

    async def add_profiles() -> None:
        if not path.exists():
            typer.echo(f"Give each of the {len(added_ids)} new gateways a profile with `gridtwin credentials issue`")
            return
        async with change_registry(cluster, add_credentials) as signed:
            listed = [item for item in credentials if compute_digest(item) in signed.entries_by_digest]
            added = create_gateway_profiles(cluster.config, system, listed, memberships)
            save_gateway_profiles(load_gateway_profiles(path) | added, path)
            typer.echo(f"Added the profiles of {len(added)} gateways to {path}")

    return add_profiles


def list_models(config_path: ConfigArgument) -> None:
    """List the models that versions have used, oldest first."""
    from gridtwin.model.times import format_time
    from gridtwin.runtime.config_file import load_config

    async def print_activations(cluster: Connections) -> None:
        models = create_context(cluster).models
        if (manifest := await models.read_current_head()) is None:
            typer.echo("No version has been published yet")
            return
        activations = await models.list_activations(manifest)
        typer.echo(f"{(activations[0] if activations else manifest).model_hash}  from version 1")
        for item in activations[1:]:
            typer.echo(
                f"{item.model_hash}  from version {item.first_version}, as of {format_time(item.first_as_of_us)}"
            )

    run_operation(load_config(config_path), print_activations)
