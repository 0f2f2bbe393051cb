"""`gridtwin contingencies`."""

from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gridtwin.cli.model_options import FrequencyOption, ModelArgument, SensorsOption, refuse_input_as_output
from gridtwin.runtime.process import get_core_count

if TYPE_CHECKING:
    from gridtwin.protocol.contingencies import ContingencyReport

PRINTED_ROW_COUNT = 10


def _describe_report(report: "ContingencyReport") -> list[str]:
    outcomes, findings = report.outcome_counts, report.finding_counts
    lines = [
        *report.warnings,
        report.cannot_answer
        or f"{report.finished_count} outages: {outcomes['secure']} secure, {outcomes['violation']} with a violation, "
        f"{outcomes['no_solution']} without a solution. {findings['limit'] + findings['normal_rating']} add or worsen "
        f"a violation, and {findings['lost_load']} only lose load.",
    ]
    if report.existing_violations:
        lines.append(f"The base case has {len(report.existing_violations)} violations, which most outages keep.")
    for row in report.contingencies[:PRINTED_ROW_COUNT]:
        if row.finding is not None:
            lines.append(f"  {row.kind} {row.id}: {row.describe_finding()}")
    return lines


def analyze_contingencies(
    model: ModelArgument,
    output: Annotated[Path, typer.Option("--output", "-o", help="A JSON file, or - for standard output.")],
    sensors: SensorsOption = None,
    readings: Annotated[Path | None, typer.Option(help="The reading CSV.")] = None,
    as_of: Annotated[
        str | None, typer.Option(show_default="the newest valid event time", help="An RFC 3339 time.")
    ] = None,
    branch: Annotated[list[str] | None, typer.Option(help="Lose only this branch. Can be repeated.")] = None,
    generator: Annotated[list[str] | None, typer.Option(help="Lose only this generator. Can be repeated.")] = None,
    jobs: Annotated[
        int | None, typer.Option(min=1, max=256, show_default="one per core", help="The number of processes.")
    ] = None,
    frequency_hz: FrequencyOption = None,
    ignore_reactive_limits: Annotated[
        bool, typer.Option("--ignore-reactive-limits", help="Let generators hold their voltage at any output.")
    ] = False,
) -> None:
    """Solve the loss of each branch and generator in AC, on the estimate from files or on the model's power flow."""
    import msgspec

    from gridtwin.cli.compilation_progress import report_compilation
    from gridtwin.errors import InvalidInputError
    from gridtwin.model.files import write_file
    from gridtwin.model.times import parse_time
    from gridtwin.offline_contingencies import analyze_in_processes, prepare_files
    from gridtwin.protocol.contingencies import OutageId

    refuse_input_as_output(output, model, sensors, readings)
    if output.is_dir() or not output.parent.is_dir():
        raise InvalidInputError(f"output={str(output)!r} is invalid; expected a file in an existing directory")
    as_of_us = None if as_of is None else parse_time(as_of, "--as-of")
    outages = [OutageId("branch", name) for name in branch or ()]
    outages += [OutageId("generator", name) for name in generator or ()]
    packages = ("contingency", "estimation", "telemetry") if readings else ("contingency",)
    with report_compilation(partial(typer.echo, err=True), packages):
        options = as_of_us, frequency_hz, outages or None, not ignore_reactive_limits
        report = analyze_in_processes(prepare_files(model, sensors, readings, *options), jobs or get_core_count())
    if str(output) == "-":
        typer.echo(msgspec.json.encode(report))
    else:
        write_file(output, [msgspec.json.encode(report), b"\n"])
    typer.echo("\n".join(_describe_report(report)), err=True)
    if report.cannot_answer:
        raise typer.Exit(1)


def register(app: typer.Typer) -> None:
    app.command("contingencies")(analyze_contingencies)
