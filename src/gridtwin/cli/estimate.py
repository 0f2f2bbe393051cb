"""`gridtwin estimate` and `gridtwin model import`."""

from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from gridtwin.cli import model_changes, model_checks
from gridtwin.cli.model_options import FrequencyOption, ModelArgument, SensorsOption, refuse_input_as_output
from gridtwin.cli.options import EXPORT_HELP
from gridtwin.runtime.process import suspend_garbage_collection

AreasOption = Annotated[
    int | None, typer.Option(min=1, show_default="one per 128 buses", help="The largest number of areas.")
]


@suspend_garbage_collection()
def estimate_state(
    model: ModelArgument,
    output: Annotated[
        Path,
        typer.Option("--output", "-o", help=f"{EXPORT_HELP} With -, JSON goes to standard output."),
    ],
    sensors: SensorsOption = None,
    readings: Annotated[Path | None, typer.Option(help="The reading CSV.")] = None,
    as_of: Annotated[
        str | None, typer.Option(show_default="the newest valid event time", help="An RFC 3339 time.")
    ] = None,
    areas: AreasOption = None,
    frequency_hz: FrequencyOption = None,
    keep_bad_data: Annotated[
        bool,
        typer.Option("--keep-bad-data", help="Average contradictory quantities (plain WLS) instead of rejecting any."),
    ] = False,
) -> None:
    """Estimate the state once from files, in one process."""
    from gridtwin.model.export import get_file_format
    from gridtwin.model.files import write_file
    from gridtwin.model.state import Label
    from gridtwin.model.times import format_time, parse_time
    from gridtwin.study_cases import export_state

    file_format = get_file_format(output)
    as_of_us = None if as_of is None else parse_time(as_of, "--as-of")
    refuse_input_as_output(output, model, sensors, readings)
    from gridtwin.cli.compilation_progress import report_compilation
    from gridtwin.offline import estimate_files

    with report_compilation(partial(typer.echo, err=True), ("estimation", "telemetry")):
        result = estimate_files(model, sensors, readings, as_of_us, areas, not keep_bad_data, frequency_hz)
    state = result.state
    content = export_state(result.system, state, None, 1, result.as_of_us, file_format)
    if str(output) == "-":
        typer.echo(content)
    else:
        write_file(output, [content])
    tables = (state.buses, state.energized, state.branches, state.breakers, state.settings)
    counts = ", ".join(
        f"{sum(int((table['label'] == label).sum()) for table in tables)} {label.name.lower()}"
        for label in (Label.OBSERVED, Label.INFERRED, Label.UNKNOWN)
    )
    summary = f"As of {format_time(result.as_of_us)}: {counts} values; {len(state.rejections)} rejected sensors"
    if result.expired_sensor_count:
        summary += f"; {result.expired_sensor_count} sensors have no reading in the 5 s up to this time (see --as-of)"
    typer.echo("\n".join([*result.notes, summary]), err=True)


@suspend_garbage_collection()
def import_model(
    model: ModelArgument,
    output: Annotated[Path, typer.Option("--output", "-o", help="The system directory to write.")],
    sensors: SensorsOption = None,
    areas: AreasOption = None,
    frequency_hz: FrequencyOption = None,
) -> None:
    """Validate and partition a model with its sensors, and write a system directory for a cluster."""
    from gridtwin.model.powsybl_tables.process import prefetch_tables

    if frequency_hz is None:  # An invalid one is refused at once, and the exit would wait for the child.
        prefetch_tables(model)
    if sensors is not None:
        import gridtwin.model.importers.telemetry_csv  # noqa: F401  # Now, instead of after the child has ended.
    from gridtwin.model.importers.system import import_system
    from gridtwin.model.storage import save_system
    from gridtwin.rollout.guard import refuse_cluster_directory

    notes: list[str] = []
    system = import_system(model, sensors, areas, frequency_hz, notes)
    for note in notes:
        typer.echo(note, err=True)
    refuse_cluster_directory(output, system)
    save_system(system, output)
    typer.echo(
        f"Wrote {output}: {len(system.grid.buses)} buses, {len(system.grid.branches)} branches, "
        f"{len(system.sensors)} sensors, {len(system.sensors.gateway_id)} gateways, "
        f"{system.partition.area_count} areas, model hash {system.content_hash}"
    )


def register(app: typer.Typer) -> None:
    app.command("estimate")(estimate_state)
    model_app = typer.Typer(no_args_is_help=True, help="Prepare grid models, and change a cluster's.")
    model_app.command("import")(import_model)
    model_app.command("check")(model_checks.check_model)
    model_app.command("points")(model_checks.write_points)
    model_app.command("apply")(model_changes.apply_model)
    model_app.command("list")(model_changes.list_models)
    app.add_typer(model_app, name="model")
