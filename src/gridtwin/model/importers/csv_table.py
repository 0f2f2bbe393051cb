"""Typed access to the columns of a CSV file. Errors name the row, the column and the value."""

import csv
import io
import re
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
from numpy.typing import NDArray

from gridtwin.arrays import BoolArray, FloatArray, IndexArray, Int64Array, TextArray
from gridtwin.errors import InvalidInputError
from gridtwin.model.files import decode_text
from gridtwin.model.times import MAX_TIME_US, parse_time
from gridtwin.model.validation import MAX_TEXT_BYTES, format_value

MAX_COLUMN_COUNT = 200
_HEADER_SEARCH_LENGTH = 65536


class CsvTable:
    """The named columns of a file, as trimmed text. Empty rows and `#` comment rows are dropped."""

    def __init__(self, content: bytes, required: Sequence[str], optional: Sequence[str] = ()) -> None:
        text = decode_text(content)
        header_start, header_end, self._delimiter, names = _find_header(text, required)
        self._header_row_number = 1 + text.count("\n", 0, header_start)
        selected = [name for name in (*required, *optional) if name in names]
        for name in selected:
            if names.count(name) > 1:
                raise InvalidInputError(f"the header has column {name} more than once")
        self._columns = _read_columns(text[header_end:], self._delimiter, names, selected, self._header_row_number)
        lengths = [_to_numpy(pc.binary_length(column), np.int32) for column in self._columns.values()]
        is_comment = _to_mask(pc.starts_with(self._columns[selected[0]], "#"))
        is_comment = is_comment & ~np.any(lengths[1:], axis=0)
        self._rows = np.flatnonzero(np.any(lengths, axis=0) & ~is_comment)
        if len(self._rows) < len(is_comment):
            self._columns = {name: column.take(self._rows) for name, column in self._columns.items()}
        for name, length in zip(selected, lengths, strict=True):
            self.require(length[self._rows] <= MAX_TEXT_BYTES, name, f"at most {MAX_TEXT_BYTES} bytes")

    def __len__(self) -> int:
        return len(self._rows)

    def require(self, is_valid: BoolArray, name: str, expected: str) -> None:
        if not is_valid.all():
            index = int(np.argmin(is_valid))
            value = self._columns[name][index].as_py() if name in self._columns else ""
            raise InvalidInputError(
                f"{self._describe_row(index, name)}: {name}={format_value(value)}; expected {expected}"
            )

    def get_texts(self, name: str) -> TextArray:
        self._require_values(name)
        return _to_texts(self._columns[name])

    def get_categories(self, name: str) -> tuple[TextArray, IndexArray]:
        """Return the distinct values in order of appearance, and each row's index into them."""
        self._require_values(name)
        encoded = self._columns[name].dictionary_encode()
        return _to_texts(encoded.dictionary), _to_numpy(encoded.indices, np.int32).copy()

    def get_choices(self, name: str, parse: Callable[[str], int | None]) -> Int64Array:
        """Apply `parse` once to each distinct value, in lower case; None becomes -1. An absent column is all ""."""
        if name not in self._columns:
            return np.full(len(self), -1 if (default := parse("")) is None else default, np.int64)
        encoded = self._columns[name].dictionary_encode()
        choices = [parse(text.lower()) for text in encoded.dictionary.to_pylist()]
        codes = np.array([-1 if choice is None else choice for choice in choices], np.int64)
        return np.asarray(codes[_to_numpy(encoded.indices, np.int32)])

    def find_rows(self, name: str, keys: TextArray) -> Int64Array:
        """Return the row of each value in `keys`, or -1."""
        key_bytes = pa.Array.from_buffers(pa.binary(keys.itemsize), len(keys), [None, pa.py_buffer(keys.tobytes())])
        rows = pc.index_in(self._columns[name], value_set=pc.ascii_rtrim(key_bytes.cast(pa.string()), "\0"))
        return np.where(_to_mask(rows.is_valid()), _to_numpy(rows, np.int32), -1).astype(np.int64)

    def get_numbers(self, name: str, is_small: BoolArray | bool = False) -> FloatArray:
        """Return NaN for a value that is not a decimal number. The rows with `is_small` cannot reach 1000."""
        column = self._columns[name]
        self._reject_digit_groups(name, is_small)
        if self._delimiter != "," and pc.any(pc.match_substring(column, ",")).as_py():
            # With a decimal comma, a point would be a thousands separator; "1.234" is then ambiguous.
            has_point = _to_mask(pc.match_substring(column, "."))
            self.require(~has_point, name, "a number without a point, because the column has decimal commas")
            column = pc.replace_substring(column, ",", ".")
        is_number = pc.match_substring_regex(column, r"^[+-]?(\d+\.?\d*|\.\d+)([eE][+-]?\d+)?$")
        numbers = np.full(len(self), np.nan)
        numbers[_to_mask(is_number)] = _to_numpy(column.filter(is_number).cast(pa.float64()), np.float64)
        return numbers

    def get_optional_numbers(self, name: str, is_small: BoolArray | bool = False) -> FloatArray:
        """Return NaN for an empty cell or an absent column, and refuse any other value that is not a number."""
        if name not in self._columns:
            return np.full(len(self), np.nan)
        numbers = self.get_numbers(name, is_small)
        self.require(~np.isnan(numbers) | (self.get_words(name, [""]) == 0), name, "a number, or no value")
        return numbers

    def get_words(self, name: str, words: Sequence[str]) -> Int64Array:
        """Return the index of each value in `words`, ignoring case, or -1."""
        lowered = pc.ascii_lower(self._columns[name])
        index = np.full(len(self), -1, np.int64)
        for position, word in enumerate(words):
            index[_to_mask(pc.match_like(lowered, word))] = position
        return index

    def get_times(self, name: str) -> Int64Array:
        try:
            time_us = _to_numpy(self._columns[name].cast(pa.timestamp("us", "UTC")), np.int64)
        except pa.ArrowInvalid:  # parse_time accepts more spellings, and names the invalid value.
            encoded = self._columns[name].dictionary_encode()
            index = _to_numpy(encoded.indices, np.int32)
            first_rows = np.unique(index, return_index=True)[1].tolist()
            texts = zip(encoded.dictionary.to_pylist(), first_rows, strict=True)
            time_us = np.array([self._parse_time(text, name, row) for text, row in texts])[index]
        self.require((time_us > 0) & (time_us <= MAX_TIME_US), name, "a time after 1970-01-01T00:00:00Z")
        return time_us

    def _parse_time(self, text: str, name: str, index: int) -> int:
        try:
            return parse_time(text, name)
        except InvalidInputError as error:
            raise InvalidInputError(f"{self._describe_row(index, name)}: {error}") from error

    def _reject_digit_groups(self, name: str, is_small: BoolArray | bool) -> None:
        """Refuse a column in which every separator, as in 1.234, could also be a spreadsheet's thousands separator."""
        if self._delimiter == ",":
            return
        column, separator = self._columns[name], "." if self._delimiter == ";" else ","
        has_separator = _to_mask(pc.match_substring(column, separator))
        is_grouped = _to_mask(pc.match_substring_regex(column, rf"^[+-]?[1-9]\d{{0,2}}[{separator}]\d{{3}}$"))
        if not (has_separator & (~is_grouped | is_small)).any():
            expected = f"no thousands separator, or one more decimal digit if {separator!r} is the decimal separator"
            self.require(~is_grouped, name, expected)

    def _require_values(self, name: str) -> None:
        column = self._columns[name]
        is_printable = pc.match_substring_regex(column, r"^[^\x00-\x1f]+$")
        self.require(_to_mask(is_printable), name, "a non-empty value without control characters")
        self.require(~_to_mask(pc.match_substring(column, "\ufffd")), name, "valid UTF-8; save the file as UTF-8")

    def _describe_row(self, index: int, name: str) -> str:
        key_name, keys = next(iter(self._columns.items()))
        key = "" if name == key_name else f", {key_name} {format_value(keys[index].as_py())}"
        return f"row {self._header_row_number + 1 + self._rows[index]}{key}"


def _find_header(text: str, required: Sequence[str]) -> tuple[int, int, str, list[str]]:
    """Return the offsets, the delimiter and the normalized names of the first line that names `required[0]`."""
    for line in re.finditer(r"[^\n]+\n?", text[:_HEADER_SEARCH_LENGTH]):
        delimiter = max(",;\t|", key=line[0].count)
        cells = next(csv.reader([line[0].replace("\0", "")], delimiter=delimiter, skipinitialspace=True), [])
        names = [re.sub(r"[\s-]+", "_", cell.strip().lower()) for cell in cells]
        if required[0] in names:
            if missing := [name for name in required if name not in names]:
                raise InvalidInputError(f"the header lacks {', '.join(missing)}; expected {','.join(required)}")
            if len(names) > MAX_COLUMN_COUNT:
                raise InvalidInputError(f"the header has {len(names)} columns; expected at most {MAX_COLUMN_COUNT}")
            return line.start(), line.end(), delimiter, names
    raise InvalidInputError(f"there is no header row; expected {','.join(required)}")


def _read_columns(
    body: str, delimiter: str, names: list[str], selected: list[str], header_row_number: int
) -> dict[str, Any]:
    """Parse the rows after the header. Row i of the result is row `header_row_number + 1 + i` of the file."""
    labels = {name: str(names.index(name)) for name in selected}

    def parse_body(content: bytes) -> Any:
        return pyarrow.csv.read_csv(
            pa.BufferReader(content or b"\n"),
            pyarrow.csv.ReadOptions(
                column_names=list(map(str, range(len(names)))), use_threads=False, block_size=1 << 24
            ),
            pyarrow.csv.ParseOptions(delimiter=delimiter, newlines_in_values=True, ignore_empty_lines=False),
            pyarrow.csv.ConvertOptions(
                column_types=dict.fromkeys(labels.values(), pa.string()), include_columns=list(labels.values())
            ),
        )

    try:
        try:
            table = parse_body(body.encode())
        except pa.ArrowInvalid:
            table = parse_body(_pad_rows(body, delimiter, len(names), header_row_number).encode())
    except (pa.ArrowInvalid, csv.Error) as error:
        raise InvalidInputError(f"invalid CSV: {str(error)[:200]}") from error
    return {name: pc.utf8_trim_whitespace(table[label].combine_chunks()) for name, label in labels.items()}


def _pad_rows(body: str, delimiter: str, column_count: int, header_row_number: int) -> str:
    """Rewrite rows with exactly `column_count` cells, which pyarrow requires; editors omit trailing empty cells."""
    output = io.StringIO()
    writer = csv.writer(output, delimiter=delimiter, lineterminator="\n")
    reader = csv.reader(io.StringIO(body), delimiter=delimiter, skipinitialspace=True)
    for row_number, cells in enumerate(reader, header_row_number + 1):
        if any(map(str.strip, cells[column_count:])):
            raise InvalidInputError(
                f"row {row_number} has {len(cells)} cells; expected {column_count}, as in the header"
            )
        writer.writerow((cells + [""] * column_count)[:column_count])
    return output.getvalue()


def _to_numpy(array: Any, dtype: Any) -> NDArray[Any]:
    """View a fixed-width array's values. `Array.to_numpy` would import pandas, which takes longer than most files."""
    if len(array) == 0:
        return np.zeros(0, dtype)
    return np.frombuffer(array.buffers()[1], dtype, array.offset + len(array))[array.offset :]


def _to_texts(array: Any) -> TextArray:
    width = int(_to_numpy(pc.binary_length(array), np.int32).max(initial=1))
    return _to_numpy(pc.ascii_rpad(array, width, "\0").cast(pa.binary(width)), f"S{width}").copy()


def _to_mask(array: Any) -> BoolArray:
    return _to_numpy(array.cast(pa.uint8()), np.bool_)
