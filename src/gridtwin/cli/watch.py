"""`gridtwin watch`: follow the live estimate in a terminal."""

from typing import Annotated

import typer

from gridtwin.cli.client_options import AreasOption, ProfileOption, get_requested_centre, parse_areas


def watch_versions(
    profile: ProfileOption,
    areas: AreasOption = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print one JSON object per refresh.")] = False,
    interval: Annotated[float, typer.Option(min=0.05, max=2.0, help="Seconds between refreshes.")] = 0.5,
    duration: Annotated[float | None, typer.Option(min=0, help="Exit after this many seconds.")] = None,
) -> None:
    """Show the latest version, its age, its labels and its extremes, and say when it is stale or lacks telemetry."""
    import asyncio
    import contextlib

    from gridtwin.client.operator_watch import watch_grid

    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(watch_grid(profile, parse_areas(areas), as_json, interval, duration, get_requested_centre()))


def register(app: typer.Typer) -> None:
    app.command("watch")(watch_versions)
