"""`gridtwin shards`: adds shards to a running cluster, and moves areas between them."""

from pathlib import Path
from typing import Annotated

import typer

from gridtwin.cli.connections import run_operation
from gridtwin.cli.options import ConfigArgument
from gridtwin.errors import InvalidInputError

MAX_AREA = 1_000_000

MeasureOption = Annotated[float, typer.Option(min=1, max=3600, help="How long to count each gateway's readings.")]
TimeoutOption = Annotated[float, typer.Option(min=1, help="How long each step may wait for the nodes.")]


def parse_areas(text: str) -> list[int]:
    areas: set[int] = set()
    for item in text.split(","):
        bounds = [bound.strip() for bound in item.split("-")]
        is_valid = len(bounds) <= 2 and all(
            bound.isascii() and bound.isdecimal() and len(bound) < 10 for bound in bounds
        )
        if not is_valid or not int(bounds[0]) <= int(bounds[-1]) < MAX_AREA:
            raise InvalidInputError(f"areas has the item {item[:40]!r}; expected numbers and ranges, as in 3,10-14")
        areas.update(range(int(bounds[0]), int(bounds[-1]) + 1))
    return sorted(areas)


def list_shards(config_path: ConfigArgument, measure_s: MeasureOption = 3.0) -> None:
    """Show each shard's areas and measured load, and any unfinished move."""
    from gridtwin.cli.shard_changes import run_shard_change

    run_shard_change(config_path, 10.0, lambda change: change.print_shards(measure_s))


def add_shards(
    config_path: ConfigArgument,
    count: Annotated[int, typer.Option(min=1, max=64, help="Of the shards to add.")] = 1,
    hosts: Annotated[
        str | None, typer.Option(help="HOST[@FAILURE_DOMAIN],... to choose from; new ones too.", show_default="all")
    ] = None,
    output: Annotated[Path | None, typer.Option(help="Gets a directory for each host that has a new node.")] = None,
) -> None:
    """Add empty shards, each with three log nodes and its spares. No other node restarts."""
    from gridtwin.cli.host_changes import HostChange
    from gridtwin.cluster.host_export import export_host_directory
    from gridtwin.runtime.config_file import load_config

    specifications = hosts.split(",") if hosts else []
    nodes = run_operation(
        load_config(config_path),
        lambda cluster: HostChange(config_path, cluster).add_shards(count, specifications, output),
    )
    for host in dict.fromkeys(node.host for node in nodes):
        typer.echo(f"Added {', '.join(node.name for node in nodes if node.host == host)} on {host}")
        if output is not None:
            export_host_directory(config_path, host, output / host)
    if output is not None:
        typer.echo(
            f"Copy each directory in {output} over its host's. On a new host, run: gridtwin node DIRECTORY --host HOST"
        )
    typer.echo("A running supervisor starts the nodes; restart one that release 0.4.0 started, one host at a time.")
    typer.echo("Then give them areas with `gridtwin shards balance`")


def move_areas(
    config_path: ConfigArgument,
    areas: Annotated[str, typer.Option(help="Numbers and ranges, as in 3,10-14.")],
    to: Annotated[int, typer.Option(min=0, help="The target shard.")],
    timeout_s: TimeoutOption = 300.0,
) -> None:
    """Move areas to another shard under load. After an interruption, repeat it."""
    from gridtwin.cli.shard_changes import run_shard_change

    target_shards = dict.fromkeys(parse_areas(areas), to)
    run_shard_change(config_path, timeout_s, lambda change: change.move_areas(target_shards))


def balance_shards(
    config_path: ConfigArgument,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Print the suggested map only.")] = False,
    measure_s: MeasureOption = 10.0,
    timeout_s: TimeoutOption = 300.0,
) -> None:
    """Finish an interrupted move, measure the load, and move areas until the shards have equal shares."""
    from gridtwin.cli.shard_changes import run_shard_change

    run_shard_change(config_path, timeout_s, lambda change: change.balance_shards(measure_s, dry_run))


def cancel_move(config_path: ConfigArgument, timeout_s: TimeoutOption = 300.0) -> None:
    """End an interrupted move. Its areas stay on their old shards."""
    from gridtwin.cli.shard_changes import run_shard_change

    run_shard_change(config_path, timeout_s, lambda change: change.cancel_move())


def register(app: typer.Typer) -> None:
    group = typer.Typer(no_args_is_help=True, help="Add shards, and move areas between them.")
    group.command("list")(list_shards)
    group.command("add")(add_shards)
    group.command("balance")(balance_shards)
    group.command("move")(move_areas)
    group.command("cancel")(cancel_move)
    app.add_typer(group, name="shards")
