"""`gridtwin what-if`: run, show and cancel failure-spread simulations."""

from collections.abc import Iterator
from typing import Annotated, Any

import msgspec
import typer

from gridtwin.cli.client_options import ProfileOption
from gridtwin.protocol.names import find_element_id
from gridtwin.protocol.operator import GridModel
from gridtwin.protocol.what_if import Action, WhatIfJob

JsonOption = Annotated[bool, typer.Option("--json", help="Print the whole job as JSON.")]
IdsOption = Annotated[list[str] | None, typer.Option(metavar="ID", help="An ID or a name. Can be repeated.")]
MAX_PRINTED_COUNT = 10


def run_what_if(
    profile: ProfileOption,
    open_breaker: IdsOption = None,
    close_breaker: IdsOption = None,
    lose_branch: IdsOption = None,
    lose_generator: IdsOption = None,
    lose_substation: Annotated[list[str] | None, typer.Option(metavar="NAME", help="Can be repeated.")] = None,
    version: Annotated[int | None, typer.Option(help="A stored version; by default the latest.")] = None,
    dc: Annotated[bool, typer.Option("--dc", help="Use the faster DC approximation.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Simulate what fails next, and who loses power, after the given actions."""
    import asyncio

    from gridtwin.client.operator import OperatorClient

    texts = {
        "open_breaker": open_breaker,
        "close_breaker": close_breaker,
        "lose_branch": lose_branch,
        "lose_generator": lose_generator,
        "lose_substation": lose_substation,
    }

    async def run_job() -> WhatIfJob:
        async with OperatorClient(profile) as client:
            info = await client.get_version((await client.get_status([0])).version if version is None else version)
            model = await client.get_model(info.model_hash)
            actions = [_create_action(model, name, text) for name, items in texts.items() for text in items or ()]
            job = await client.submit_what_if(actions, version=info.version, mode="dc" if dc else "ac")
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

    from gridtwin.client.operator import OperatorClient

    async def get_job() -> WhatIfJob:
        async with OperatorClient(profile) as client:
            return await client.wait_for_what_if(await client.get_what_if(job_id))

    _print_job(asyncio.run(get_job()), as_json, "done")


def cancel_what_if(job_id: str, profile: ProfileOption) -> None:
    """Cancel a queued or running job."""
    import asyncio

    from gridtwin.client.operator import OperatorClient

    async def cancel_job() -> WhatIfJob:
        async with OperatorClient(profile) as client:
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
    if result.outcome_range:
        yield f"Range over unknown inputs: {result.outcome_range.min_lost_mw} to {result.outcome_range.max_lost_mw} MW"
    for step in result.steps:
        yield (
            f"{step.time_s:8.1f} s  {step.cause:13}  opens branches {step.opened_branch_ids}; "
            f"loses {len(step.lost_bus_ids)} buses and {step.lost_mw:.1f} MW"
        )
    for flow in result.flow_changes[:MAX_PRINTED_COUNT]:
        before = "unknown" if flow.base_p_from_mw is None else f"{flow.base_p_from_mw:.1f} MW ({flow.base_label})"
        loading = "" if flow.loading_percent is None else f", loading {flow.loading_percent:.0f}%"
        yield f"Final flow in branch {flow.branch_id}: {before} -> {flow.p_from_mw:.1f} MW{loading} ({flow.label})"
    if len(result.flow_changes) > MAX_PRINTED_COUNT:
        yield f"Final: {len(result.flow_changes) - MAX_PRINTED_COUNT} more changed flows; see --json"
    for title, violations in (("Final", result.violations), ("Existing", result.existing_violations)):
        for item in violations[:MAX_PRINTED_COUNT]:
            value = f"{'at least ' * item.is_lower_bound}{item.value:g}"
            yield f"{title} {item.kind} at {item.element_id}: {value} ({item.label})"
        if len(violations) > MAX_PRINTED_COUNT:
            yield f"{title}: {len(violations) - MAX_PRINTED_COUNT} more violations; see --json"
    yield from (f"Assumed: {text}" for text in result.assumptions)
    yield from (f"Warning: {text}" for text in (*result.warnings, *job.warnings))


def register(app: typer.Typer) -> None:
    group = typer.Typer(no_args_is_help=True, help="Run, show and cancel failure-spread simulations.")
    group.command("run")(run_what_if)
    group.command("show")(show_what_if)
    group.command("cancel")(cancel_what_if)
    app.add_typer(group, name="what-if")
