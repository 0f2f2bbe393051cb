"""`gridtwin what-if`: run, show and cancel failure-spread simulations."""

from collections.abc import Callable, Iterator
from functools import partial
from typing import Annotated, Any, TypeVar

import msgspec
import typer

from gridtwin.cli.client_options import ProfileOption, open_client
from gridtwin.protocol.names import find_element_id
from gridtwin.protocol.operator import GridModel
from gridtwin.protocol.what_if import (
    Action,
    FlowBound,
    FlowChange,
    LimitViolation,
    LostGenerator,
    Step,
    Variant,
    WhatIfJob,
)

JsonOption = Annotated[bool, typer.Option("--json", help="Print the whole job as JSON.")]
IdsOption = Annotated[list[str] | None, typer.Option(metavar="ID", help="An ID or a name. Can be repeated.")]
MAX_PRINTED_COUNT = 10
MAX_VARIANT_VIOLATION_COUNT = 3
_Item = TypeVar("_Item")


def run_what_if(
    profile: ProfileOption,
    open_breaker: IdsOption = None,
    close_breaker: IdsOption = None,
    lose_branch: IdsOption = None,
    lose_generator: IdsOption = None,
    lose_substation: Annotated[list[str] | None, typer.Option(metavar="NAME", help="Can be repeated.")] = None,
    version: Annotated[int | None, typer.Option(help="A stored version; by default the latest.")] = None,
    dc: Annotated[bool, typer.Option("--dc", help="Use the faster DC approximation.")] = False,
    all_variants: Annotated[
        bool, typer.Option("--all-variants", help="Also vary a long cascade, which is slow.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Simulate what fails next, and who loses power, after the given actions."""
    import asyncio

    texts = {
        "open_breaker": open_breaker,
        "close_breaker": close_breaker,
        "lose_branch": lose_branch,
        "lose_generator": lose_generator,
        "lose_substation": lose_substation,
    }

    async def run_job() -> WhatIfJob:
        async with open_client(profile, version) as client:
            info = await client.get_version((await client.get_status([0])).version if version is None else version)
            model = await client.get_model(info.model_hash)
            actions = [_create_action(model, name, text) for name, items in texts.items() for text in items or ()]
            job = await client.submit_what_if(
                actions, version=info.version, mode="dc" if dc else "ac", all_variants=all_variants
            )
            return await client.wait_for_what_if(
                job, lambda job: typer.echo(f"{job.id}: {job.status}, {job.step_count} steps", err=True)
            )

    _print_job(asyncio.run(run_job()), as_json, "done")


def _create_action(model: GridModel, action_type: Any, text: str) -> Action:
    kind = action_type.partition("_")[2]
    is_api_id = kind == "generator" or (kind == "substation" and model.substations.name.count(text) == 1)
    return Action(action_type, text if is_api_id else find_element_id(model, kind, text))


def show_what_if(job_id: str, profile: ProfileOption, as_json: JsonOption = False) -> None:
    """Wait for a job, and print its result."""
    import asyncio

    async def get_job() -> WhatIfJob:
        async with open_client(profile, job_id) as client:
            return await client.wait_for_what_if(await client.get_what_if(job_id))

    _print_job(asyncio.run(get_job()), as_json, "done")


def cancel_what_if(job_id: str, profile: ProfileOption) -> None:
    """Cancel a queued or running job."""
    import asyncio

    async def cancel_job() -> WhatIfJob:
        async with open_client(profile, job_id) as client:
            return await client.cancel_what_if(job_id)

    _print_job(asyncio.run(cancel_job()), False, "cancelled")


def _print_job(job: WhatIfJob, as_json: bool, expected_status: str) -> None:
    typer.echo(msgspec.json.encode(job) if as_json else "\n".join(_format_job(job)))
    if job.status != expected_status:
        raise typer.Exit(1)


def _format_job(job: WhatIfJob) -> Iterator[str]:
    outcome = job.error or job.status
    yield f"What-if {job.id} on version {job.version}, as of {job.as_of} ({job.mode.upper()}): {outcome}"
    if (result := job.result) is None:
        return
    if result.cannot_answer:
        yield f"Cannot answer: {result.cannot_answer}"
    else:
        yield f"Simulated: {result.lost_mw:.1f} MW and {result.lost_bus_count} buses lost"
        yield f"Energized islands: {result.island_count}"
    if result.restored_mw:
        yield f"Restored: {result.restored_mw:.1f} MW of assumed load"
    if result.lost_generation_mw:
        yield f"Generation lost: {result.lost_generation_mw:.1f} MW"
    yield from _format_items(result.lost_generators, _format_lost_generator, "lost generators")
    if (span := result.outcome_range) is not None:
        yield f"Range over unknown inputs: {span.min_lost_mw} to {span.max_lost_mw} MW"
        yield from map(_format_variant, span.variants)
    yield from map(_format_step, result.steps)
    yield from _format_items(result.flow_changes, _format_flow, "changed flows")
    yield from _format_items(result.flow_bounds, _format_flow_bound, "undetermined flows")
    for title, violations in (("Final", result.violations), ("Existing", result.existing_violations)):
        yield from _format_items(violations, partial(_format_violation, title), f"{title.lower()} violations")
    yield from _format_items(
        result.near_pickups,
        lambda item: f"Near its relay's pickup: branch {item.branch_id}, at {item.pickup_percent:.0f}%",
        "branches near their pickup",
    )
    yield from _format_items(
        [item for item in result.assumed_units if item.is_relevant],
        lambda item: f"Assumed: generator {item.generator_id} is {item.status} ({item.source})",
        "assumed statuses near the change",
    )
    yield from _format_items(
        [item for item in result.assumed_buses if item.is_relevant],
        lambda item: f"Assumed: bus {item.bus_id} is {'de-' * (not item.is_energized)}energized ({item.reason})",
        "assumed energizations near the change",
    )
    yield from (f"Assumed: {text}" for text in result.assumptions)
    yield from (f"Warning: {text}" for text in (*result.warnings, *job.warnings))


def _format_items(items: list[_Item], format_item: Callable[[_Item], str], description: str) -> Iterator[str]:
    yield from map(format_item, items[:MAX_PRINTED_COUNT])
    if len(items) > MAX_PRINTED_COUNT:
        yield f"{len(items) - MAX_PRINTED_COUNT} more {description}; see --json"


def _format_lost_generator(unit: LostGenerator) -> str:
    return f"  Generator {unit.generator_id}: {unit.base_p_mw:.1f} MW -> {unit.p_mw:.1f} MW ({unit.cause})"


def _format_variant(variant: Variant) -> str:
    loss = (
        "no solution" if variant.lost_mw is None else f"{'at least ' * variant.is_stopped}{variant.lost_mw:.1f} MW lost"
    )
    violations = [_format_violation("also", item) for item in variant.violations[:MAX_VARIANT_VIOLATION_COUNT]]
    return f"  With {variant.description}: {'; '.join([loss, *violations])}"


def _format_step(step: Step) -> str:
    closing = f"closes branches {step.closed_branch_ids}; " * bool(step.closed_branch_ids)
    return (
        f"{step.time_s:8.1f} s  {step.cause:13}  opens branches {step.opened_branch_ids}; {closing}"
        f"loses {len(step.lost_bus_ids)} buses and {step.lost_mw:.1f} MW"
    )


def _format_flow(flow: FlowChange) -> str:
    before = "unknown" if flow.base_p_from_mw is None else f"{flow.base_p_from_mw:.1f} MW ({flow.base_label})"
    loading = "" if flow.loading_percent is None else f", loading {flow.loading_percent:.0f}%"
    return f"Final flow in branch {flow.branch_id}: {before} -> {flow.p_from_mw:.1f} MW{loading} ({flow.label})"


def _format_flow_bound(bound: FlowBound) -> str:
    loading = "" if bound.max_loading_percent is None else f", loading at most {bound.max_loading_percent:.0f}%"
    span = f"{bound.min_p_from_mw:.1f} to {bound.max_p_from_mw:.1f} MW"
    return f"Final flow in branch {bound.branch_id}: unknown, within {span}{loading} (simulated)"


def _format_violation(title: str, item: LimitViolation) -> str:
    return f"{title} {item.kind} at {item.element_id}: {'at least ' * item.is_lower_bound}{item.value:g} ({item.label})"


def register(app: typer.Typer) -> None:
    group = typer.Typer(no_args_is_help=True, help="Run, show and cancel failure-spread simulations.")
    group.command("run")(run_what_if)
    group.command("show")(show_what_if)
    group.command("cancel")(cancel_what_if)
    app.add_typer(group, name="what-if")
