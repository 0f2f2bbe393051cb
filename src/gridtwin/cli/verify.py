"""`gridtwin verify`: checks the promises on a saved record."""

from pathlib import Path
from typing import Annotated

import typer

from gridtwin.cli.bench import SkipAccuracy, Strict, publish_report, require_parent_directory


def verify_record(
    record_directory: Annotated[Path, typer.Argument(metavar="RECORD", help="Written by `gridtwin bench --record`.")],
    output: Annotated[Path | None, typer.Option(help="The report, as JSON.")] = None,
    strict: Strict = False,
    skip_accuracy: SkipAccuracy = False,
) -> None:
    """Check the promises on what a run's gateways and clients sent and received. Exits with 1 on a violation."""
    from gridtwin.verification.checker import verify_records

    require_parent_directory(output)
    publish_report(verify_records(record_directory, skip_accuracy), output, strict)


def register(app: typer.Typer) -> None:
    app.command("verify")(verify_record)
