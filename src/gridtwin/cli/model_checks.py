"""`gridtwin model check` and `gridtwin model points`."""

from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from gridtwin.cli.model_options import FrequencyOption, ModelArgument, SensorsOption, refuse_input_as_output
from gridtwin.runtime.process import suspend_garbage_collection

MAX_PRINTED_ROW_COUNT = 50


@suspend_garbage_collection()
def check_model(
    model: ModelArgument,
    sensors: SensorsOption = None,
    output: Annotated[
        Path | None, typer.Option("--output", "-o", help="A JSON file for the whole result, or - for standard output.")
    ] = None,
    frequency_hz: FrequencyOption = None,
) -> None:
    """List what the sensors leave unobservable, the critical sensors, and all invalid rows (exit status 1)."""
    import msgspec

    from gridtwin.cli.compilation_progress import report_compilation
    from gridtwin.commissioning import check_files
    from gridtwin.model.files import write_file

    refuse_input_as_output(output, model, sensors)
    with report_compilation(partial(typer.echo, err=True), ("estimation", "telemetry")):
        check = check_files(model, sensors, frequency_hz)
    if str(output) == "-":
        typer.echo(msgspec.json.encode(check))
    elif output is not None:
        write_file(output, [msgspec.json.encode(check), b"\n"])
    lines = [*check.notes, *check.invalid_rows[:MAX_PRINTED_ROW_COUNT]]
    lines.append(
        f"{len(check.unobservable_bus_ids)} of {check.bus_count} buses are unobservable, in "
        f"{len(check.unobservable_parts)} parts; {len(check.critical_sensor_ids)} of {check.sensor_count} sensors are "
        f"critical; {len(check.invalid_rows)} rows are invalid"
    )
    for item in check.suggested_sensors[:3]:
        element = f"bus {item.element_id}" if item.side is None else f"the {item.side} end of branch {item.element_id}"
        lines.append(
            f"Add {' and '.join(item.kinds)} at {element}: {item.min_gained_bus_count} or more buses gain a voltage"
        )
    typer.echo("\n".join(lines), err=True)
    if check.invalid_rows:
        raise typer.Exit(1)


def write_points(
    model: ModelArgument,
    output: Annotated[Path, typer.Option("--output", "-o", help="The sensor CSV to write.")],
    frequency_hz: FrequencyOption = None,
) -> None:
    """Write the model's own measurements, such as those of a CGMES file, as a sensor CSV to review."""
    from gridtwin.errors import InvalidInputError
    from gridtwin.model.export.point_list import encode_point_list
    from gridtwin.model.files import write_file
    from gridtwin.model.importers import read_model

    refuse_input_as_output(output, model)
    content = read_model(model, frequency_hz)
    if content.sensors is None:
        raise InvalidInputError(f"model={str(model)!r} contains no measurements")
    write_file(output, [encode_point_list(content)])
    typer.echo("\n".join([*content.notes, f"Wrote {len(content.sensors)} sensors to {output}"]), err=True)
