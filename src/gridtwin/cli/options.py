"""Arguments and output that the administrator's commands share."""

from pathlib import Path
from typing import Annotated

import typer

EXPORT_HELP = (
    "The suffix selects the format: .json, .csv, .parquet, .arrow or .m; for a study case, _study.m, .raw or .xiidm."
)
ConfigArgument = Annotated[
    Path,
    typer.Argument(metavar="CONFIG", envvar="GRIDTWIN_CONFIG", help="The cluster's directory or its cluster.toml."),
]
HostOption = Annotated[
    str | None, typer.Option(help="This machine's host in the configuration. Default: the only host, or the host name.")
]


def print_progress(message: str) -> None:
    typer.echo(message)
