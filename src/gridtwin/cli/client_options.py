"""Options that the commands for people share."""

from pathlib import Path
from typing import Annotated

import typer

from gridtwin.errors import InvalidInputError

ProfileOption = Annotated[
    Path,
    typer.Option(
        "--profile",
        envvar="GRIDTWIN_PROFILE",
        help="A connection profile, such as clients/viewer.toml in the cluster's directory.",
    ),
]
AreasOption = Annotated[str | None, typer.Option("--areas", help="Comma-separated area numbers; by default all.")]


def parse_areas(text: str | None) -> list[int] | None:
    try:
        areas = None if text is None else [int(item) for item in text.split(",")]
    except ValueError:
        areas = [-1]
    if areas and min(areas) < 0:
        raise InvalidInputError(f"--areas={text!r} is invalid; expected area numbers such as 0,3,4")
    return areas
