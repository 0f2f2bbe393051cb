"""What pypowsybl omits, or returns only one voltage level at a time, read from the XML itself."""

import re
import zipfile
from collections.abc import Callable, Iterator
from pathlib import Path
from xml.parsers import expat

import numpy as np

from gridtwin.errors import InvalidInputError
from gridtwin.model.files import MAX_FILE_BYTES
from gridtwin.model.powsybl_tables.process import Table
from gridtwin.model.tables import encode_text

MEASUREMENT_FIELDS = {
    "IdentifiedObject.name": "name",
    "Measurement.measurementType": "type",
    "Measurement.Terminal": "terminal",
    "Measurement.PowerSystemResource": "resource",
    "Measurement.unitMultiplier": "multiplier",
    "Measurement.unitSymbol": "unit",
    "Analog.positiveFlowIn": "is_flow_in",
}
_EXTERNAL_ENTITY = re.compile(rb"<!(DOCTYPE|ENTITY)[^>\[]*\b(SYSTEM|PUBLIC)\b")


def refuse_external_entities(content: bytes) -> None:
    head = content[: 1 << 20].replace(b"\0", b"")
    if _EXTERNAL_ENTITY.search(head):
        raise InvalidInputError("the XML refers to an external document type or entity; expected none")


def _parse_xml(
    content: bytes,
    start: Callable[[str, dict[str, str]], None],
    add_text: Callable[[str], None] | None = None,
    end: Callable[[str], None] | None = None,
) -> None:
    parser = expat.ParserCreate()
    parser.StartElementHandler, parser.CharacterDataHandler, parser.EndElementHandler = start, add_text, end
    try:
        parser.Parse(content, True)
    except expat.ExpatError as error:
        raise InvalidInputError(f"invalid XML: {error}") from error


def read_node_details(xiidm: bytes) -> tuple[Table, Table]:
    """Return the internal connections, and the fictitious injections, of the nodes in an XIIDM document."""
    rows: dict[str, list[tuple[str, float, float, float]]] = {"internalConnection": [], "inj": []}
    level = ""

    def start(tag: str, attributes: dict[str, str]) -> None:
        nonlocal level
        name = tag.rpartition(":")[2]
        if name == "voltageLevel":
            level = attributes.get("id", "")
        elif name in rows:
            keys = ("node", "fictitiousP0", "fictitiousQ0") if name == "inj" else ("node1", "node2", "")
            first, second, third = (float(attributes.get(key, 0)) for key in keys)
            rows[name].append((level, first, second, third))

    if b"internalConnection" in xiidm or b"fictitiousP0" in xiidm or b"fictitiousQ0" in xiidm or b"\0" in xiidm[:4]:
        _parse_xml(xiidm, start)

    def create_table(name: str, *columns: str) -> Table:
        numbers = np.array([row[1:] for row in rows[name]]).reshape(-1, 3).T
        return {"voltage_level_id": encode_text(row[0] for row in rows[name])} | dict(
            zip(columns, numbers, strict=False)
        )

    return create_table("internalConnection", "node1", "node2"), create_table("inj", "node", "p0", "q0")


def read_archive(path: Path) -> Iterator[tuple[str, bytes]]:
    """Yield the name and content of each XML file in a ZIP archive, also in its directories and inner archives."""
    remaining_bytes = 8 * MAX_FILE_BYTES

    def read_members(archive: zipfile.ZipFile, is_inner: bool) -> Iterator[tuple[str, bytes]]:
        nonlocal remaining_bytes
        for member in archive.infolist():
            name = member.filename.replace("\\", "/").rpartition("/")[2]
            if name.startswith(".") or not name.lower().endswith((".xml", ".zip")):
                continue
            remaining_bytes -= member.file_size
            if remaining_bytes < 0 or member.file_size > MAX_FILE_BYTES:
                raise InvalidInputError(f"{name!r} unpacks to {member.file_size} bytes, beyond the limit of an archive")
            if name.lower().endswith(".xml"):
                yield name, archive.read(member)
            elif not is_inner:
                with archive.open(member) as file, zipfile.ZipFile(file) as inner:
                    yield from read_members(inner, True)

    try:
        with zipfile.ZipFile(path) as outer:
            yield from read_members(outer, False)
    except (zipfile.BadZipFile, EOFError, RuntimeError) as error:
        raise InvalidInputError(f"invalid ZIP archive: {error}") from error


class MeasurementReader:
    """Collects the `Analog` and `Discrete` objects of CGMES files."""

    def __init__(self) -> None:
        self._objects: dict[str, dict[str, str]] = {}
        self._current: dict[str, str] | None = None
        self._field: str | None = None

    def add_file(self, content: bytes) -> None:
        if b"Measurement." in content.replace(b"\0", b"") if b"\0" in content[:4] else b"Measurement." in content:
            _parse_xml(content, self._start_element, self._add_text, self._end_element)

    def _start_element(self, tag: str, attributes: dict[str, str]) -> None:
        name = tag.rpartition(":")[2]
        if name in ("Analog", "Discrete"):
            key = next((value for key, value in attributes.items() if key.endswith((":ID", ":about"))), "")
            self._current = self._objects.setdefault(strip_reference(key), {})
        elif self._current is not None and (field := MEASUREMENT_FIELDS.get(name)):
            self._field, self._current[field] = field, strip_reference(next(iter(attributes.values()), ""))

    def _add_text(self, text: str) -> None:
        if self._current is not None and self._field is not None:
            self._current[self._field] += text

    def _end_element(self, tag: str) -> None:
        self._field = None
        if tag.rpartition(":")[2] in ("Analog", "Discrete"):
            self._current = None

    def create_table(self) -> Table:
        objects = self._objects.values()
        table = {
            name: encode_text(item.get(name, "").strip() for item in objects) for name in MEASUREMENT_FIELDS.values()
        }
        return table | {"id": encode_text(self._objects)}


def strip_reference(reference: str) -> str:
    """Return the identifier as pypowsybl spells it."""
    return reference.rpartition("#")[2].removeprefix("urn:uuid:").removeprefix("_")
