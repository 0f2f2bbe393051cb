"""`gridtwin demo`: a temporary local cluster with simulated gateways."""

from typing import Annotated

import typer

from gridtwin.cli.options import print_progress


def start_demo(
    duration: Annotated[
        float | None, typer.Option(min=0, metavar="SECONDS", help="Stop this long after the link is printed.")
    ] = None,
    buses: Annotated[int | None, typer.Option(min=100, max=38_000, show_default="fits the machine")] = None,
) -> None:
    """Run a cluster and a simulated grid on this machine, and print a link to the console."""
    from gridtwin.simulator.demo import run_demo

    run_demo(duration, buses, print_progress)


def register(app: typer.Typer) -> None:
    app.command("demo")(start_demo)
