"""Splits CSV text into a header and columns of trimmed text, without losing a row."""

import csv
import io
import re
from collections.abc import Iterator, Sequence
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from gridtwin.errors import InvalidInputError

MAX_COLUMN_COUNT = 200
MAX_CELL_LINE_COUNT = 100
_HEADER_SEARCH_LENGTH = 65536
_COMMENT_ROW = re.compile(r"^[ \t]*+#[^\n]*+", re.MULTILINE)


def find_header(text: str, required: Sequence[str]) -> tuple[int, int, str, list[str]]:
    """Return the offsets, the delimiter and the normalized names of the first line that names `required[0]`."""
    incomplete_names: list[str] = []
    for line in re.finditer(r"[^\n]+\n?", text[:_HEADER_SEARCH_LENGTH]):
        delimiter = max(",;\t|", key=line[0].count)
        cells = next(csv.reader([line[0].replace("\0", "")], delimiter=delimiter, skipinitialspace=True), [])
        names = [re.sub(r"[\s-]+", "_", cell.strip().lower()) for cell in cells]
        if required[0] in names:
            _require_columns(names, required)
            if len(names) > MAX_COLUMN_COUNT:
                raise InvalidInputError(f"the header has {len(names)} columns; expected at most {MAX_COLUMN_COUNT}")
            return line.start(), line.end(), delimiter, names
        if not incomplete_names and set(names) & set(required):
            incomplete_names = names
    if incomplete_names:
        _require_columns(incomplete_names, required)
    raise InvalidInputError(f"there is no header row; expected {','.join(required)}")


def _require_columns(names: Sequence[str], required: Sequence[str]) -> None:
    if missing := [name for name in required if name not in names]:
        raise InvalidInputError(f"the header lacks {', '.join(missing)}; expected {','.join(required)}")


def remove_comments(body: str, delimiter: str, column_count: int) -> tuple[str, int]:
    """Empty each line that starts with `#`. Also return how many of them have the cells of a row."""
    if "#" not in body:
        return body, 0
    row_count = sum(line.count(delimiter) >= column_count - 1 for line in _COMMENT_ROW.findall(body))
    return _COMMENT_ROW.sub("", body), row_count


def read_columns(body: str, delimiter: str, column_count: int, first_row_number: int) -> tuple[list[Any], list[int]]:
    """Return every column, with a row for each line, and the rows that end in more empty cells than the header has."""

    def parse_body(content: str) -> Any:
        names = list(map(str, range(column_count)))
        return pyarrow.csv.read_csv(
            pa.BufferReader(content.encode() or b"\n"),
            pyarrow.csv.ReadOptions(column_names=names, use_threads=False, block_size=1 << 24),
            pyarrow.csv.ParseOptions(delimiter=delimiter, newlines_in_values=True, ignore_empty_lines=False),
            pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(names, pa.string())),
        )

    long_rows = []
    try:
        try:
            table = parse_body(body)
        except pa.ArrowInvalid:
            table = None
        if table is None or table.num_rows != body.count("\n") + (not body.endswith("\n")):
            # pyarrow needs exactly `column_count` cells, and lets a stray quote swallow the following rows.
            output = io.StringIO()
            writer = csv.writer(output, delimiter=delimiter, lineterminator="\n")
            for index, cells in enumerate(_split_rows(body.split("\n"), delimiter)):
                if any(map(str.strip, cells[column_count:])):
                    raise InvalidInputError(
                        f"row {first_row_number + index} has {len(cells)} cells; expected the header's {column_count}"
                    )
                if len(cells) > column_count:
                    long_rows.append(index)
                writer.writerow((cells + [""] * column_count)[:column_count])
            table = parse_body(output.getvalue())
    except (pa.ArrowInvalid, csv.Error) as error:
        raise InvalidInputError(f"invalid CSV: {str(error)[:200]}") from error
    return [pc.utf8_trim_whitespace(column.combine_chunks()) for column in table.columns], long_rows


def _split_rows(lines: list[str], delimiter: str) -> Iterator[list[str]]:
    """Yield the cells of each line. A quoted cell continues only over lines that could not be rows themselves."""

    def split_line(line: str) -> tuple[list[str], bool]:
        """Also return whether the last cell's quote is still open."""
        cells = next(csv.reader([line + "\n"], delimiter=delimiter, skipinitialspace=True), [])
        return cells, bool(cells) and cells[-1].endswith("\n")

    index = 0
    while index < len(lines):
        cells, is_open = split_line(lines[index])
        stop = index + 1
        while is_open and stop < min(len(lines), index + MAX_CELL_LINE_COUNT):
            if _could_be_row(lines[stop], delimiter):
                break
            stop += 1
            if '"' in lines[stop - 1]:
                # A vertical tab stands for the line break, so that an ID that contains one is refused.
                joined, is_open = split_line("\v".join(lines[index:stop]))
                cells = cells if is_open else joined
        if is_open:
            cells, stop = [*cells[:-1], *f'"{cells[-1][:-1]}'.split(delimiter)], index + 1
        yield cells
        yield from [[]] * (stop - index - 1)
        index = stop


def _could_be_row(line: str, delimiter: str) -> bool:
    """A row has at least three cells and a digit, before the quote that could close a cell of an earlier line."""
    text = line if re.match(rf'"[^"{re.escape(delimiter)}]', line) else line.partition('"')[0]
    has_quoted_cell = text.rstrip(" ").endswith(delimiter) and line.count('"') % 2 == 0
    return (text.count(delimiter) >= 2 or has_quoted_cell) and re.search(r"\d", line) is not None
