"""Typed access to the columns of a CSV file. Errors name the row, the column and the value."""

import difflib
import itertools
import re
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from gridtwin.arrays import BoolArray, FloatArray, IndexArray, Int64Array, TextArray
from gridtwin.errors import InvalidInputError
from gridtwin.model.files import decode_text
from gridtwin.model.importers.csv_rows import find_header, read_columns, remove_comments
from gridtwin.model.times import MAX_TIME_US, parse_time
from gridtwin.model.validation import MAX_TEXT_BYTES, format_value

_INTEGER = r"^[+-]?\d+$"
_GROUPED_NUMBER = r"^[+-]?[1-9]\d{{0,2}}(({0}\d{{3}})+{1}\d+|({0}\d{{3}}){{2,}})$"
"""With the group separator and the decimal separator as arguments. One group alone could be a fraction."""
_MIN_HEADER_SIMILARITY = 0.8


def _compact(header: str) -> str:
    return re.sub(r"[\W_]", "", header)


def _is_similar(header: str, name: str) -> bool:
    """Return whether `header` is an abbreviation or a misspelling of `name`, or has a prefix or another unit."""
    stem, compact_header = _compact(name.removesuffix("_s")), _compact(header)
    return (
        (header.startswith(name[:4]) and header.split("_")[0] in name)
        or compact_header.startswith(stem)
        or compact_header.endswith((stem, _compact(name)))
        or difflib.SequenceMatcher(None, compact_header, stem).ratio() >= _MIN_HEADER_SIMILARITY
    )


class CsvTable:
    """The named columns of a file, as trimmed text. Empty rows and `#` comment rows are dropped."""

    def __init__(
        self, content: bytes, required: Sequence[str], optional: Sequence[str] = (), aliases: Mapping[str, str] = {}
    ) -> None:
        """`aliases` has a regular expression for the other headers of an optional column."""
        self.invalid_rows: dict[int, str] | None = None
        """If the caller sets it, `require` records each row's first error here, by index, instead of raising it."""
        text = decode_text(content)
        header_start, header_end, self._delimiter, names = find_header(text, required)
        for name in optional:
            names = (
                names if name in names else [name if _compact(other) == _compact(name) else other for other in names]
            )
        for name, pattern in aliases.items():
            names = names if name in names else [name if re.fullmatch(pattern, other) else other for other in names]
        self._names, self._header_row_number = names, 1 + text.count("\n", 0, header_start)
        selected = [name for name in (*required, *optional) if name in names]
        self.ignored_names = [name for name in names if name not in selected]
        for name in selected:
            if names.count(name) > 1:
                raise InvalidInputError(f"the header has column {name} more than once")
        for name, other in itertools.product(optional, self.ignored_names):
            has_alias = name in aliases and re.search(rf"(^|[\W_])({aliases[name]})($|[\W_])", other)
            if name not in names and (has_alias or _is_similar(other, name)):
                raise InvalidInputError(f"column {format_value(other)} is unknown; rename it to {name} or remove it")
        body, self.commented_row_count = remove_comments(text[header_end:], self._delimiter, len(required))
        columns, long_rows = read_columns(body, self._delimiter, len(names), self._header_row_number + 1)
        lengths = [_to_numpy(pc.binary_length(columns[names.index(name)]), np.int32) for name in selected]
        self._rows = np.flatnonzero(np.any(lengths, axis=0))
        if len(self._rows) < len(lengths[0]):
            columns = [column.take(self._rows) for column in columns]
        self._all_columns, self._is_long = columns, np.isin(self._rows, long_rows)
        self._columns = {name: columns[names.index(name)] for name in (*selected, *self.ignored_names)}
        for name, length in zip(selected, lengths, strict=True):
            self.require(length[self._rows] <= MAX_TEXT_BYTES, name, f"at most {MAX_TEXT_BYTES} bytes")

    def __len__(self) -> int:
        return len(self._rows)

    def require(self, is_valid: BoolArray, name: str, expected: str) -> None:
        if self.invalid_rows is not None:
            for index in np.flatnonzero(~is_valid).tolist():
                if index not in self.invalid_rows:
                    self.invalid_rows[index] = self.describe_cell(index, name, expected)
        elif not is_valid.all():
            count = int(np.count_nonzero(~is_valid)) - 1
            others = f" ({count} more rows have this error)" if count else ""
            raise InvalidInputError(self.describe_cell(int(np.argmin(is_valid)), name, expected) + others)

    def describe_cell(self, index: int, name: str, expected: str) -> str:
        value = self._columns[name][index].as_py() if name in self._columns else ""
        key_name, keys = next(iter(self._columns.items()))
        key = "" if name == key_name else f", {key_name} {format_value(keys[index].as_py())}"
        row_number = self._header_row_number + 1 + self._rows[index]
        return f"row {row_number}{key}: {name}={format_value(value)}; expected {expected}"

    def find_matches(self, name: str, pattern: str) -> BoolArray:
        """Return where the whole cell matches `pattern`, ignoring case."""
        return _to_mask(pc.match_substring_regex(self._columns[name], f"^({pattern})$", ignore_case=True))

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

    def get_numbers(self, name: str, is_small: BoolArray | bool = False, is_integer: bool = False) -> FloatArray:
        """Return NaN for a value that is not a decimal number. The rows with `is_small` cannot reach 1000."""
        self._reject_digit_groups(name, is_small)
        if not is_integer:
            self._reject_split_numbers(name)
        column = self._columns[name]
        is_plain = pc.all(pc.match_substring_regex(column, r"^[\w.+-]*$")).as_py()
        if not is_plain:
            column = _remove_digit_groups(pc.replace_substring(column, "\N{MINUS SIGN}", "-"))
        if not is_plain and pc.any(pc.match_substring_regex(column, r"^[+-]?\d*,\d+([eE][+-]?\d+)?$")).as_py():
            # With a decimal comma, a point would be a thousands separator; "1.234" is then ambiguous.
            has_point = _to_mask(pc.match_substring_regex(column, r"^[+-]?\d*\.\d+([eE][+-]?\d+)?$"))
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
        """Return 0 for a value that is not a time with a UTC offset, from 1970 to 9999."""
        try:
            time_us = _to_numpy(self._columns[name].cast(pa.timestamp("us", "UTC")), np.int64)
        except pa.ArrowInvalid:  # parse_time accepts more spellings.
            time_us = self.get_choices(name, _parse_optional_time)
        return np.where((time_us > 0) & (time_us <= MAX_TIME_US), time_us, 0)

    def _reject_split_numbers(self, name: str) -> None:
        """Refuse an integer before a cell of digits, where an unquoted comma may have split one number in two."""
        following = self._names.index(name) + 1
        if self._delimiter != "," or following == len(self._names):
            return
        has_digits = _to_mask(pc.match_substring_regex(self._all_columns[following], r"^\d+(\.\d+)?([eE][+-]?\d+)?$"))
        if has_digits.any():
            is_integer = _to_mask(pc.match_substring_regex(self._columns[name], _INTEGER))
            is_read = self._names[following] not in self.ignored_names
            is_numeric = is_read or (has_digits & ~is_integer).any()
            expected = "a number without a comma; the digits in the next cell may belong to it"
            self.require(~(is_integer & has_digits & (self._is_long | (not is_numeric))), name, expected)

    def _reject_digit_groups(self, name: str, is_small: BoolArray | bool) -> None:
        """Refuse a column in which every separator, as in 1.234, could also be a spreadsheet's thousands separator."""
        column, separator = self._columns[name], "." if self._delimiter == ";" else ","
        has_separator = _to_mask(pc.match_substring(column, separator))
        if not has_separator.any():
            return
        is_grouped = _to_mask(pc.match_substring_regex(column, rf"^[+-]?[1-9]\d{{0,2}}[{separator}]\d{{3}}$"))
        if not (has_separator & (~is_grouped | is_small)).any():
            expected = f"no thousands separator, or one more decimal digit if {separator!r} is the decimal separator"
            self.require(~is_grouped, name, expected)

    def _require_values(self, name: str) -> None:
        column = self._columns[name]
        is_printable = pc.match_substring_regex(column, r"^[^\x00-\x1f]+$")
        self.require(_to_mask(is_printable), name, "a non-empty value without control characters")
        self.require(~_to_mask(pc.match_substring(column, "\ufffd")), name, "valid UTF-8; save the file as UTF-8")


def _parse_optional_time(text: str) -> int | None:
    try:
        return parse_time(text)
    except InvalidInputError:
        return None


def _remove_digit_groups(column: Any) -> Any:
    """Remove the thousands separators of each value in which they cannot be a decimal separator."""
    column = pc.replace_substring_regex(column, r"(\d)[ '\x{a0}\x{202f}\x{2019}](\d{3})", r"\1\2")
    for group, decimal in ((",", "."), (".", ",")):
        is_grouped = pc.match_substring_regex(column, _GROUPED_NUMBER.format(f"[{group}]", f"[{decimal}]"))
        column = pc.if_else(is_grouped, pc.replace_substring(column, group, ""), column)
    return column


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
