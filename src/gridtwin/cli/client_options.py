"""Options that the commands for people share."""

import contextlib
import os
from collections.abc import AsyncIterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gridtwin.errors import InvalidInputError

if TYPE_CHECKING:
    from gridtwin.client.operator import OperatorClient

CENTRE_VARIABLE = "GRIDTWIN_CENTRE"

ProfileOption = Annotated[
    Path,
    typer.Option(
        "--profile",
        envvar="GRIDTWIN_PROFILE",
        help="A connection profile, such as clients/viewer.toml in the cluster's directory.",
    ),
]
AreasOption = Annotated[str | None, typer.Option("--areas", help="Comma-separated area numbers; by default all.")]


def get_requested_centre() -> str | None:
    return os.environ.get(CENTRE_VARIABLE) or None


@contextlib.asynccontextmanager
async def open_client(profile: Path, *numbers: object) -> "AsyncIterator[OperatorClient]":
    """Yield a client of one centre. `numbers` are the command's versions and IDs: by default the first centre's."""
    from gridtwin.client.operator import OperatorClient

    def report_change(previous: str, centre: str) -> None:
        typer.echo(
            f"Centre {previous} has no current estimate, so this answer is from {centre}. To use its version numbers "
            f"and IDs, set {CENTRE_VARIABLE}={centre}.",
            err=True,
        )

    async with OperatorClient(profile, on_centre_change=report_change) as client:
        centre = get_requested_centre()
        if centre is None and all(number is None for number in numbers):
            await client.choose_centre()
        yield client.get_centre_client(centre)


def parse_areas(text: str | None) -> list[int] | None:
    try:
        areas = None if text is None else [int(item) for item in text.split(",")]
    except ValueError:
        areas = [-1]
    if areas and min(areas) < 0:
        raise InvalidInputError(f"--areas={text!r} is invalid; expected area numbers such as 0,3,4")
    return areas
