"""`gridtwin export`: write a published version to a file."""

from pathlib import Path
from typing import Annotated

import typer

from gridtwin.cli.client_options import AreasOption, ProfileOption, open_client, parse_areas
from gridtwin.cli.options import EXPORT_HELP


def export_version(
    profile: ProfileOption,
    output: Annotated[Path, typer.Option(help=EXPORT_HELP)],
    version: Annotated[int | None, typer.Option(help="A stored version; by default the latest.")] = None,
    areas: AreasOption = None,
) -> None:
    """Write a version, with its labels, to JSON, CSV, Parquet, Arrow or MATPOWER."""
    import asyncio

    from gridtwin.model.export import get_file_format
    from gridtwin.model.files import write_file

    file_format, area_list = get_file_format(output), parse_areas(areas)

    async def download_version() -> None:
        async with open_client(profile, version) as client:
            status = await client.get_status(area_list) if version is None else None
            selected = status or await client.get_version(version or 0)
            write_file(output, [await client.export_state(file_format, area_list, version=selected.version)])
        typer.echo(f"Wrote version {selected.version}, as of {selected.as_of}, to {output}")
        if status is not None and status.stale:
            typer.echo(f"warning: this version is stale: it is {status.age_s:.1f} s old", err=True)
        elif status is not None and status.stale_areas:
            typer.echo(f"warning: areas {status.stale_areas} are stale in this version", err=True)
        if status is not None and status.silent_areas:
            typer.echo(f"warning: areas {status.silent_areas} lack telemetry in this version", err=True)
        if status is not None and status.pair and status.pair.overrides_may_be_outdated:
            typer.echo(
                f"warning: crew reports may be outdated; centre {status.pair.partner} has not confirmed them", err=True
            )

    asyncio.run(download_version())


def register(app: typer.Typer) -> None:
    app.command("export")(export_version)
