"""`gridtwin gateway`: reads field devices."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

if TYPE_CHECKING:
    from gridtwin.connectors.inspection import DeviceReport

GatewayConfigArgument = Annotated[Path, typer.Argument(metavar="CONFIG", help="The gateway's TOML file.")]
MAX_DURATION_S = 3600


def run_gateway(config_path: GatewayConfigArgument) -> None:
    """Read the configured devices and report their values to the cluster, until stopped."""
    from gridtwin.connectors.service import run_service

    run_service(config_path)


def inspect_gateway(
    config_path: GatewayConfigArgument,
    device: Annotated[list[str] | None, typer.Option(help="Only this device. May be repeated.")] = None,
    duration: Annotated[float, typer.Option(metavar="SECONDS", help="How long to listen.")] = 3.0,
    unmapped: Annotated[bool, typer.Option("--unmapped", help="List only the points without a sensor.")] = False,
) -> None:
    """Show the values that the devices send, the unmapped points, and the sensors that get no value.

    It needs no cluster. It takes the devices' buffered events, so stop `gateway run` first.
    """
    import structlog

    from gridtwin.connectors.inspection import inspect_devices
    from gridtwin.errors import InvalidInputError

    if not 0 < duration <= MAX_DURATION_S:
        raise InvalidInputError(f"--duration={duration} is invalid; expected over 0 and at most {MAX_DURATION_S}")
    structlog.configure(wrapper_class=structlog.make_filtering_bound_logger("error"))
    reports = inspect_devices(config_path, device or [], duration)
    for report in reports:
        _print_report(report, unmapped)
    if any(report.error or report.missing_sensor_ids for report in reports):
        raise typer.Exit(1)


def _print_report(report: "DeviceReport", is_unmapped_only: bool) -> None:
    typer.echo(
        f"{report.name}: {len(report.points)} points, {report.unmapped_count} unmapped; "
        f"{len(report.missing_sensor_ids)} sensors without a value; {report.skipped_count} other objects skipped"
    )
    if points := [point for point in report.points if not (is_unmapped_only and point.sensor_id)]:
        rows = [points[0]._fields, *(point._replace(sensor_id=point.sensor_id or "(unmapped)") for point in points)]
        widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
        for row in rows:
            typer.echo("  " + "  ".join(map(str.ljust, row, widths)).rstrip())
    if report.points and report.missing_sensor_ids:
        typer.echo(f"  No value for: {', '.join(report.missing_sensor_ids)}")
    if report.error:
        typer.echo(f"  error: {report.error}")


def register(app: typer.Typer) -> None:
    group = typer.Typer(no_args_is_help=True, help="Read devices over IEC 60870-5-104, DNP3 or IEEE C37.118.2.")
    group.command("run")(run_gateway)
    group.command("inspect")(inspect_gateway)
    app.add_typer(group, name="gateway")
