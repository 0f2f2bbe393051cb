"""Encoding of a labelled state as JSON, Arrow, CSV, Parquet or a MATPOWER case (docs/models.md).

A stored state must keep its bytes after an upgrade (P8). Anything new appears only in a state that has it.
"""

from collections.abc import Sequence
from pathlib import Path

from gridtwin.errors import InvalidInputError
from gridtwin.model.export.json_state import JsonEncoder
from gridtwin.model.export.matpower import encode_matpower
from gridtwin.model.state import State
from gridtwin.model.system import System
from gridtwin.model.times import format_time

MEDIA_TYPES = {
    "json": "application/json",
    "arrow": "application/vnd.apache.arrow.file",
    "csv": "text/csv; charset=utf-8",
    "parquet": "application/vnd.apache.parquet",
    "matpower": "text/plain; charset=utf-8",
    "study": "text/plain; charset=utf-8",
    "raw": "text/plain; charset=utf-8",
    "xiidm": "application/xml",
}
STUDY_FORMATS = {"study": "_study.m", "raw": ".raw", "xiidm": ".xiidm"}
"""`gridtwin.study_cases` encodes them. MATLAB cannot call a file whose name has a second dot."""
FILE_EXTENSIONS = {"json": ".json", "arrow": ".arrow", "csv": ".csv", "parquet": ".parquet"}
FILE_EXTENSIONS |= STUDY_FORMATS | {"matpower": ".m"}


def get_file_format(path: Path) -> str:
    """Return the format that the extension of `path` names; JSON if it has none."""
    for file_format, extension in FILE_EXTENSIONS.items():
        if (path.name.lower() if path.suffix else ".json").endswith(extension):
            return file_format
    raise InvalidInputError(
        f"output={str(path)!r} has an unknown extension; expected one of {', '.join(FILE_EXTENSIONS.values())}"
    )


def create_header(version: int, as_of_us: int) -> dict[str, object]:
    return {"version": version, "as_of": format_time(as_of_us)}


def export_state(
    system: System, state: State, areas: Sequence[int] | None, version: int, as_of_us: int, file_format: str
) -> bytes:
    """Encode `state`, the concatenated states of `areas` (None for all)."""
    if file_format not in MEDIA_TYPES or file_format in STUDY_FORMATS:
        raise InvalidInputError(f"format={file_format[:80]!r}; expected one of {', '.join(MEDIA_TYPES)}")
    header = {**create_header(version, as_of_us), "model_hash": system.content_hash}
    if file_format == "json":
        return JsonEncoder(system).encode(state, areas, header)
    if file_format == "matpower":
        return encode_matpower(system, state, areas, header)
    from gridtwin.model.export import table  # Importing pyarrow is slow, and the text formats do not need it.

    return table.encode_table(table.create_table(system, state, areas, version, as_of_us), file_format)
