"""The `gridtwin` command. Each module in `COMMAND_MODULES` adds its commands through `register(app)`."""

import importlib
import sys
from typing import Annotated

import typer

from gridtwin.errors import GridtwinError
from gridtwin.runtime.process import configure_environment

COMMAND_MODULES = (
    "demo",
    "cluster",
    "centres",
    "node",
    "gateway",
    "credentials",
    "log",
    "shards",
    "metadata",
    "backup",
    "estimate",
    "watch",
    "alarms",
    "export",
    "history",
    "whatif",
    "contingencies",
    "simulate",
    "bench",
    "verify",
)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        typer.echo(f"gridtwin {version('gridtwin')}")
        raise typer.Exit


def _parse_global_options(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, is_eager=True, help="Print the version and exit.")
    ] = False,
) -> None:
    """A live, distributed state estimator for power grids."""


def create_app() -> typer.Typer:
    # Typer's own tracebacks can print local variables, which may hold credentials.
    app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)
    app.callback()(_parse_global_options)
    for name in COMMAND_MODULES:
        importlib.import_module(f"gridtwin.cli.{name}").register(app)
    return app


def main() -> None:
    configure_environment()
    try:
        create_app()(prog_name="gridtwin")
    except (GridtwinError, OSError) as error:
        print(f"error: {' '.join(str(error).splitlines())}", file=sys.stderr)
        sys.exit(1)
