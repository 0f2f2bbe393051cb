"""`gridtwin demo`: a temporary local cluster with simulated gateways."""

from enum import StrEnum
from typing import Annotated

import typer

from gridtwin.cli.options import print_progress


class DemoProtocol(StrEnum):
    NATIVE = "native"
    IEC104 = "iec104"


def start_demo(
    duration: Annotated[
        float | None, typer.Option(min=0, metavar="SECONDS", help="Stop this long after the link is printed.")
    ] = None,
    buses: Annotated[int | None, typer.Option(min=100, max=38_000, show_default="fits the machine")] = None,
    protocol: Annotated[
        DemoProtocol, typer.Option(help="With iec104, `gridtwin gateway run` reads a simulated SCADA front end.")
    ] = DemoProtocol.NATIVE,
) -> None:
    """Run a cluster and a simulated grid on this machine, and print a link to the console."""
    from gridtwin.simulator.demo import run_demo

    run_demo(duration, buses, print_progress, protocol is DemoProtocol.IEC104)


def register(app: typer.Typer) -> None:
    app.command("demo")(start_demo)
