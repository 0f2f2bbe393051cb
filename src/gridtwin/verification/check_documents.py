"""Checks on the API's documents: every number has a label and a version (P4), and equals the subscription's (P6)."""

import csv
import io
from collections.abc import Iterator
from typing import Any

import numpy as np

from gridtwin.client.operator_update import Update
from gridtwin.model.state import BRANCH_COLUMNS, BUS_COLUMNS
from gridtwin.model.system import System
from gridtwin.model.times import parse_time
from gridtwin.verification.model_projection import get_own_rows
from gridtwin.verification.summary import Findings

LABELS = ("unknown", "observed", "inferred")
QUANTITIES = {"buses": (*BUS_COLUMNS, "energized"), "branches": BRANCH_COLUMNS, "breakers": ("position",)}


def is_labelled(label: object, value: object) -> bool:
    return label in LABELS and (label == "unknown") == (value is None)


def check_state_document(document: dict[str, Any], context: str, findings: Findings) -> None:
    findings.mark_checked("P4")
    if not isinstance(document.get("version"), int) or not isinstance(document.get("as_of"), str):
        findings.add_violation("P4", f"{context} has no version or no as_of")
    for table, names in QUANTITIES.items():
        for element in document[table]:
            for name in names:
                cell = element.get(name)
                if not isinstance(cell, dict) or not is_labelled(cell.get("label"), cell.get("value")):
                    findings.add_violation("P4", f"{context}: {table} id={element.get('id')} has {name}={cell}")


def check_csv_export(content: bytes, version: int, context: str, findings: Findings) -> None:
    rows = list(csv.DictReader(io.StringIO(content.decode())))
    if not rows:
        findings.add_violation("P4", f"{context} has no CSV rows")
    for row in rows:
        has_version = row.get("version") == str(version) and row.get("as_of")
        if not has_version or not is_labelled(row.get("label"), row.get("value") or row.get("text_value") or None):
            findings.add_violation("P4", f"{context} has the row {row}")


def find_differences(system: System, document: dict[str, Any], update: Update) -> Iterator[str]:
    """Yield the analog values and labels of `update` that `document` states differently."""
    system, update = get_own_rows(system, update)
    if (document["version"], parse_time(document["as_of"])) != (update.version, update.as_of_us):
        yield f"version={document['version']}, as_of={document['as_of']}; expected {update.version}, {update.as_of_us}"
    for table, columns, start in (
        ("buses", BUS_COLUMNS, system.partition.bus_start),
        ("branches", BRANCH_COLUMNS, system.partition.branch_start),
    ):
        elements = {element["id"]: element for element in document[table]}
        for area in update.areas:
            ids = getattr(system.grid, table).id[start[area] : start[area + 1]].tolist()
            for element_id, cells in zip(ids, getattr(update.get_state(area), table), strict=True):
                for name, cell in zip(columns, cells, strict=True):
                    stated = elements.get(element_id, {}).get(name, {})
                    is_equal = stated.get("label") == LABELS[cell["label"]] and (
                        stated["value"] is None or np.isclose(stated["value"], cell["value"], rtol=1e-9, atol=1e-7)
                    )
                    if not is_equal:
                        yield f"{table} id={element_id} has {name}={stated}; expected {cell}"
