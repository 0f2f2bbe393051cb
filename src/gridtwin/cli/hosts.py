"""`gridtwin cluster add-host` and `gridtwin cluster remove-host`."""

from pathlib import Path
from typing import Annotated

import typer

from gridtwin.cli.connections import run_operation
from gridtwin.cli.options import ConfigArgument

CountOption = Annotated[int, typer.Option(min=0, max=64, rich_help_panel="Node counts")]


def add_host(
    config_path: ConfigArgument,
    host: Annotated[str, typer.Argument(help="HOST or HOST@FAILURE_DOMAIN.")],
    output: Annotated[Path, typer.Option(help="Gets the new host's directory, as with `export-host`.")],
    like: Annotated[str | None, typer.Option(help="A host whose roles it gets, and which it can then replace.")] = None,
    base_port: Annotated[int | None, typer.Option(min=1, max=65535, show_default="that of the other hosts")] = None,
    workers: CountOption = 0,
    sequencers: CountOption = 0,
    api_nodes: CountOption = 0,
    history_nodes: CountOption = 0,
    whatif_nodes: CountOption = 0,
) -> None:
    """Add a machine to the running cluster. It gets the spares that are lacking, and no other node restarts."""
    from gridtwin.cli.host_changes import HostChange
    from gridtwin.cluster.host_export import export_host_directory
    from gridtwin.cluster.host_plans import STATELESS_ROLES
    from gridtwin.cluster.placement import parse_host
    from gridtwin.runtime.config_file import load_config

    parsed = parse_host(host)
    counts = dict(zip(STATELESS_ROLES, (workers, sequencers, api_nodes, history_nodes, whatif_nodes), strict=True))
    nodes = run_operation(
        load_config(config_path),
        lambda cluster: HostChange(config_path, cluster).add_host(parsed, base_port, counts, like, output),
    )
    export_host_directory(config_path, parsed.name, output)
    typer.echo(
        f"Added {', '.join(node.name for node in nodes)}\n"
        f"Copy {output} to {parsed.name}, and run there: gridtwin node DIRECTORY --host {parsed.name}"
    )


def remove_host(
    config_path: ConfigArgument,
    host: Annotated[str, typer.Argument(help="A host of the configuration, which may be running or gone.")],
    timeout_s: Annotated[float, typer.Option(min=1, help="How long to wait; the move continues afterwards.")] = 3600.0,
) -> None:
    """Move a machine's replicas to spares, take its nodes out of the running cluster, and revoke its certificates."""
    from gridtwin.cli.host_changes import HostChange
    from gridtwin.runtime.config_file import load_config

    run_operation(
        load_config(config_path), lambda cluster: HostChange(config_path, cluster).remove_host(host, timeout_s)
    )
    typer.echo(f"Removed {host}. Stop `gridtwin node` there; its data is no longer needed")
