"""Typed access to one table of a JSON model. Errors name the table, the element and the field."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import BoolArray, ComplexArray, FloatArray, IndexArray, Int64Array
from gridtwin.errors import InvalidInputError
from gridtwin.model.tables import find_rows
from gridtwin.model.validation import format_value, require_rows, require_unique

MAX_FIELD_COUNT = 200
MAX_ID = 2**48
"""Leaves room for the IDs that importers derive, below the largest integer that JSON clients hold exactly."""


@dataclass(frozen=True)
class Records:
    name: str
    id: Int64Array
    columns: Mapping[str, NDArray[np.object_]]
    """A missing value is None."""

    def __len__(self) -> int:
        return len(self.id)

    def select(self, rows: NDArray[Any]) -> "Records":
        return Records(self.name, self.id[rows], {name: column[rows] for name, column in self.columns.items()})

    def with_numbers(self, field: str, numbers: NDArray[Any]) -> "Records":
        return Records(self.name, self.id, {**self.columns, field: numbers.astype(object)})

    def get_objects(self, field: str) -> NDArray[np.object_]:
        return self.columns[field] if field in self.columns else np.full(len(self), None, object)

    def require(self, is_valid: BoolArray, field: str, expected: str) -> None:
        require_rows(is_valid, self.name, self.id, field, self.get_objects(field), expected)

    def get_numbers(self, field: str, default: FloatArray | float | None = None) -> FloatArray:
        """Return a column of numbers, which must all be finite unless there is a `default` for missing ones."""
        column = self.get_objects(field)
        try:
            numbers = column.astype(np.float64)
        except (TypeError, ValueError, OverflowError):
            self.require(np.array([_is_number(value) for value in column]), field, "a number")
            raise
        if default is None:
            self.require(np.isfinite(numbers), field, "a finite number")
            return numbers
        return np.where(np.isnan(numbers), default, numbers)

    def get_finite_numbers(self, field: str) -> FloatArray:
        """Return NaN for each missing or infinite value."""
        numbers = self.get_numbers(field, np.nan)
        return np.where(np.isfinite(numbers), numbers, np.nan)

    def describe_missing_values(
        self, fields: Sequence[str], consequence: str = "what-ifs and the simulator use a default"
    ) -> list[str]:
        """Return a note for the user on each of `fields` that has a missing or infinite value."""
        notes = []
        for field in fields:
            if len(ids := self.id[np.isnan(self.get_finite_numbers(field))]):
                others = f" and {len(ids) - 1} more" if len(ids) > 1 else ""
                notes.append(f"{self.name} {ids[0]}{others}: {field} has no finite value; {consequence}")
        return notes

    def get_complex_numbers(self, real_field: str, imaginary_field: str, default: float | None = None) -> ComplexArray:
        return np.asarray(self.get_numbers(real_field, default) + 1j * self.get_numbers(imaginary_field, default))

    def get_positive_numbers(self, field: str, default: FloatArray | float | None = None) -> FloatArray:
        numbers = self.get_numbers(field, default)
        self.require(~(numbers <= 0), field, "a positive number")
        return numbers

    def get_flags(self, field: str, default: bool | None = None) -> BoolArray:
        numbers = self.get_numbers(field, default)
        self.require((numbers == 0) | (numbers == 1), field, "true, false, 1 or 0")
        return np.asarray(numbers == 1)

    def get_texts(self, field: str) -> NDArray[np.object_]:
        return np.array(["" if value is None else str(value) for value in self.get_objects(field)], object)

    def get_names(self) -> list[str]:
        """Return the `name` column, with the table's name and the ID where it is empty."""
        names = zip(self.get_texts("name"), self.id.tolist(), strict=True)
        return [name or f"{self.name} {element_id}" for name, element_id in names]

    def find_references(self, field: str, target_name: str, target_id: Int64Array) -> IndexArray:
        rows, is_found = find_rows(target_id.astype(np.float64), self.get_numbers(field))
        self.require(is_found, field, f"the ID of a {target_name}")
        return rows


def create_records(name: str, ids: Sequence[Any], columns: Mapping[str, Sequence[Any]]) -> Records:
    for row, value in enumerate(ids):
        if type(value) not in (int, float) or not abs(value) < MAX_ID or value % 1:
            raise InvalidInputError(f"{name} row {row + 1}: id={format_value(value)}; expected an integer below 2**48")
    element_id = np.array(ids, np.int64)
    require_unique(name, element_id)
    return Records(
        name, element_id, {field: np.fromiter(values, object, len(ids)) for field, values in columns.items()}
    )


def compute_id_stride(*tables: Records) -> int:
    """Return a power of ten, at least 1,000,000, whose multiples can be added to the tables' IDs without collisions."""
    ids = np.concatenate([[0], *(table.id for table in tables)])
    return int(10 ** max(6, len(str(np.ptp(ids)))))


def _is_number(value: Any) -> bool:
    try:
        float(0 if value is None else value)
    except (TypeError, ValueError, OverflowError):
        return False
    return True
