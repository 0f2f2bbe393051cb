"""`gridtwin bench`: runs a scenario, measures it from outside and checks the promises."""

import json
from enum import StrEnum
from pathlib import Path
from typing import Annotated, Any

import typer

from gridtwin.errors import InvalidInputError

SEPARATE_MACHINES = "On separate machines"
HEADLINE_KEYS = (
    "acknowledged_readings_per_s",
    "is_schedule_held",
    "version_count",
    "freshness_p50_ms",
    "freshness_p99_ms",
    "breaker_freshness_p99_ms",
    "worst_area_freshness_p95_ms",
    "max_version_gap_ms",
    "server_cores",
    "server_memory_gib",
    "error_ratio",
    "coverage",
    "three_sigma_fraction",
    "wrong_breaker_max_s",
    "wrong_energization_max_s",
    "false_value_max_s",
    "false_value_fraction",
    "backlog_readings_per_s",
    "what_if_p95_s",
    "history_p95_s",
    "stored_bytes_per_reading",
    "freshness_p99_by_part_ms",
    "undisturbed_freshness_p99_by_part_ms",
    "server_memory_by_part_gib",
    "local_disk_by_part_gib",
    "archive_by_part_gib",
    "node_fault_count",
    "node_crash_count",
    "missed_targets",
    "checked_promises",
    "violation_count",
)

SkipAccuracy = Annotated[bool, typer.Option("--skip-accuracy", help="Skip the reference; its figures become null.")]
Strict = Annotated[bool, typer.Option("--strict", help="Also exit with status 1 if a target was missed.")]


class PartName(StrEnum):
    GATEWAYS = "gateways"
    CLIENTS = "clients"
    INSPECTOR = "inspector"
    PROBER = "prober"
    SERVERS = "servers"


def require_parent_directory(output: Path | None) -> None:
    if output is not None and (output.is_dir() or not output.parent.is_dir()):
        raise InvalidInputError(f"--output={output}; expected a file in an existing directory")


def publish_report(report: dict[str, Any], output: Path | None, is_strict: bool) -> None:
    """Write and print `report`. Exit with status 1 if a promise was violated or, if `is_strict`, a target missed."""
    if output is not None:
        output.write_text(json.dumps(report, indent=2, allow_nan=False) + "\n")
    for key in HEADLINE_KEYS:
        if (value := report.get(key)) is not None:
            typer.echo(f"{key:<29} {' '.join(map(str, value)) if isinstance(value, list) else value}")
    for line in (*report["notes"], *report["violations"]):
        typer.echo(line)
    if report["violation_count"] or (is_strict and report["missed_targets"]):
        raise typer.Exit(1)


def run_bench(
    scenario_path: Annotated[Path, typer.Argument(metavar="SCENARIO.toml")],
    output: Annotated[Path | None, typer.Option(help="The report (with --part, the summary), as JSON.")] = None,
    seed: Annotated[int, typer.Option(min=0, max=2**32 - 1)] = 1,
    overrides: Annotated[
        list[str] | None, typer.Option("--set", metavar="KEY=VALUE", help="Change a scenario value; repeatable.")
    ] = None,
    strict: Strict = False,
    skip_accuracy: SkipAccuracy = False,
    skip_compaction: Annotated[
        bool, typer.Option("--skip-compaction", help="Do not compact after the run; stored bytes become null.")
    ] = False,
    read_back_fraction: Annotated[
        float, typer.Option(min=0.0, max=1.0, help="The share of gateways whose readings are read back.")
    ] = 1.0,
    record: Annotated[Path | None, typer.Option(help="Keep records and logs here, for `gridtwin verify`.")] = None,
    data_directory: Annotated[
        Path | None, typer.Option(help="Where the cluster's temporary data goes; by default $TMPDIR.")
    ] = None,
    config: Annotated[Path | None, typer.Option(help="The configuration of a running cluster to use.")] = None,
    prepare: Annotated[
        bool, typer.Option("--prepare", help="Only cache ground truth and kernels.", rich_help_panel=SEPARATE_MACHINES)
    ] = False,
    part: Annotated[
        PartName | None, typer.Option(help="Run one participant.", rich_help_panel=SEPARATE_MACHINES)
    ] = None,
    index: Annotated[int, typer.Option(help="Among the processes of the part.", rich_help_panel=SEPARATE_MACHINES)] = 0,
    count: Annotated[int, typer.Option(help="The processes of the part.", rich_help_panel=SEPARATE_MACHINES)] = 1,
    start_time_us: Annotated[
        int | None, typer.Option(help="The common start, in Unix microseconds.", rich_help_panel=SEPARATE_MACHINES)
    ] = None,
    merge: Annotated[
        Path | None, typer.Option(help="Only merge the summaries in this directory.", rich_help_panel=SEPARATE_MACHINES)
    ] = None,
    node_fault_count: Annotated[
        int, typer.Option(min=0, help="For --merge: faults injected from outside.", rich_help_panel=SEPARATE_MACHINES)
    ] = 0,
) -> None:
    """Run a scenario, measure freshness, accuracy and cost from outside, and check the promises.

    The exit status is 1 if a promise was violated. A missed target is listed, and is an error only with --strict.
    """
    from gridtwin.runtime.config_file import resolve_config_path
    from gridtwin.simulator.scenario import load_scenario
    from gridtwin.verification import checker, participant
    from gridtwin.verification.overrides import apply_overrides
    from gridtwin.verification.records import Run
    from gridtwin.verification.soak import add_random_faults
    from gridtwin.verification.summary import Findings, Participant

    if sum(map(bool, (prepare, part, merge))) > 1:
        raise InvalidInputError("--prepare, --part and --merge exclude each other")
    require_parent_directory(output)
    scenario = add_random_faults(apply_overrides(load_scenario(scenario_path), overrides or ()), seed)
    config = resolve_config_path(config) if config else None
    if part is not None:
        if config is None or start_time_us is None or output is None:
            raise InvalidInputError(f"--part={part} needs --config, --start-time-us and --output")
        role, options = (
            Participant(part.value, index, count),
            participant.CheckOptions(skip_accuracy, read_back_fraction),
        )
        participant.load_participant(scenario, seed, role.part)
        if start_time_us == 0:  # The benchmark on this machine chooses the start once every participant has loaded.
            start_time_us = int(input(participant.PROMPT))
        participant.run_participant(Run(scenario, seed, start_time_us), role, config, options, output, record)
        return
    if merge is not None:
        faults = Findings(sums={"node_fault_count": node_fault_count})
        publish_report(checker.merge_report(scenario, seed, merge, faults), output, strict)
        return

    from gridtwin.verification import bench

    def report_progress(message: str) -> None:
        typer.echo(message, err=True)

    if prepare:
        bench.prepare_run(scenario, seed, report_progress)
    else:
        arguments = [str(scenario_path.resolve()), f"--seed={seed}", f"--read-back-fraction={read_back_fraction}"]
        arguments += [f"--set={override}" for override in overrides or ()] + ["--skip-accuracy"] * skip_accuracy
        report = bench.run_benchmark(
            scenario,
            seed,
            arguments,
            config_path=config,
            skips_compaction=skip_compaction,
            data_directory=data_directory,
            record_directory=record,
            report_progress=report_progress,
        )
        publish_report(report, output, strict)


def register(app: typer.Typer) -> None:
    app.command("bench")(run_bench)
