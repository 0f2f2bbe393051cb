"""`gridtwin node`: one node, or all nodes of this machine."""

from typing import Annotated

import typer

from gridtwin.cli.options import ConfigArgument, HostOption, print_progress
from gridtwin.errors import InvalidInputError


def run_node(
    config_path: ConfigArgument,
    name: Annotated[str | None, typer.Argument(help="The node to run in this process. A crash ends it.")] = None,
    host: HostOption = None,
) -> None:
    """Run one node. Without NAME, run all nodes of this machine and restart those that exit."""
    if name is None:
        from gridtwin.cluster.foreground import run_supervisor

        run_supervisor(config_path, host, print_progress, fail_fast=False)
        return
    if host is not None:
        raise InvalidInputError(f"--host={host} cannot be combined with name={name!r}")
    from gridtwin.cluster.node_process import run_node_process

    run_node_process(config_path, name, is_supervised=False)


def register(app: typer.Typer) -> None:
    app.command("node")(run_node)
