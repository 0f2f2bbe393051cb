"""The records of a PSS/E RAW or RAWX file. Sections and fields have the names that RAWX gives them."""

import json
import math
import re
from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import cache
from typing import Any, TypeAlias

from gridtwin.errors import InvalidInputError

VERSIONS = (32, 33, 34, 35)
_TOKEN = re.compile(r"""(?:'(?:''|[^'])*'|'.*?'|".*?")(?=[\s,/]|$)|/.*|,|[^\s,/]+""")
_TEXT_DEFAULTS = {"name": "", "type": ""} | dict.fromkeys(
    ("loadid", "shntid", "machid", "ckt", "imid", "swdid", "eqid"), "1"
)
_SECTIONS = (
    "bus load fixshunt generator acline sysswd transformer area twotermdc vscdc impcor ntermdc msline zone iatrans "
    "owner facts swshunt gne indmach sub"
)
_TITLES = {
    "caseid": "case identification",
    "fixshunt": "fixed shunt",
    "acline": "branch",
    "sysswd": "system switching device",
    "twotermdc": "two-terminal DC line",
    "vscdc": "VSC DC line",
    "impcor": "impedance correction table",
    "ntermdc": "multi-terminal DC line",
    "facts": "FACTS device",
    "swshunt": "switched shunt",
    "gne": "GNE device",
    "indmach": "induction machine",
    "sub": "substation",
    "subnode": "substation node",
    "subswd": "substation switching device",
    "subterm": "substation terminal",
}
_Layout: TypeAlias = list[tuple[str, Any]]
"""The name and the default of each field of a line. An unused field has the name _, and a required one no default."""


class Record(dict[str, Any]):
    def __init__(self, section: str, location: str) -> None:
        super().__init__()
        self.section, self.location = section, location

    def create_error(self, problem: str) -> InvalidInputError:
        keys = [repr(self[key]) for key in ("ibus", "jbus", "kbus", "name") if self.get(key)]
        title = " ".join([_TITLES.get(self.section, self.section), ", ".join(keys)]).strip()
        return InvalidInputError(f"{self.location}: {title}: {problem}")

    def add_fields(self, layout: _Layout, values: Sequence[Any]) -> None:
        for index, (name, default) in enumerate(layout):
            value = values[index] if index < len(values) else None
            if name == "_":
                continue
            if value is None and default is None:
                raise self.create_error(f"{name.upper()} has no value")
            if value is None:
                self[name] = default
            elif isinstance(default, str):
                text = str(value)
                self[name] = text[1:-1] if len(text) > 1 and text[0] == text[-1] and text[0] in "'\"" else text
            else:
                self[name] = self._parse_number(name, value)

    def _parse_number(self, name: str, value: Any) -> float:
        try:
            number = float(value.strip("'\"").upper().replace("D", "E") if isinstance(value, str) else value)
        except (ValueError, TypeError, OverflowError):
            number = math.nan
        if not math.isfinite(number):
            raise self.create_error(f"{name.upper()}={value!r}; expected a number")
        return int(number) if number.is_integer() and abs(number) < 2**31 else number


Records: TypeAlias = defaultdict[str, list[Record]]


@cache
def _get_layouts(version: int) -> dict[str, list[_Layout]]:
    """`name=default` is optional, `name!` is required, and the default of any other number is 0."""
    is_35, rate_count = version == 35, 12 if version >= 34 else 3

    def list_rates(prefix: str = "") -> str:
        return f"{prefix}rate1 {prefix}rate2 {prefix}rate3" + " _" * (rate_count - 3)

    node = "_ " * is_35
    windings = [
        f"windv{n} nomv{n} ang{n} {list_rates(f'wdg{n}')} cod{n} cont{n} {node}rma{n}=1.1 rmi{n}=0.9 "
        f"_ _ ntp{n}=33 tab{n}"
        for n in "123"
    ]
    blocks = " ".join(f"{f's{n}=1 ' * is_35}n{n} b{n}" for n in range(1, 9))
    texts = {
        "caseid": ["ic sbase=100 rev xfrrat nxfrat=1"],
        "bus": ["ibus! name baskv ide=1 area=1 _ _ vm=1 va nvhi=1.1 nvlo=0.9"],
        "load": ["ibus! loadid stat=1 _ _ pl ql ip iq yp yq" + " _ _ _ dgenp dgenq dgenm" * (version >= 34)],
        "fixshunt": ["ibus! shntid stat=1 gl bl"],
        "generator": [
            f"ibus! machid pg qg qt=9999 qb=-9999 vs=1 ireg {node}_ _ _ _ _ _ stat=1 _ pt=9999 pb=-9999 {node}"
            "_ _ _ _ _ _ _ _ wmod wpf=1"
        ],
        "acline": [f"ibus! jbus! ckt rpu xpu! bpu {'name ' * (version >= 34)}{list_rates()} gi bi gj bj stat=1"],
        "sysswd": [f"ibus! jbus! ckt xpu=0.0001 {list_rates()} stat=1 _ _ stype=1 name"],
        "transformer": [
            "ibus! jbus! kbus ckt cw=1 cz=1 cm=1 mag1 mag2 _ name stat=1" + " _ _ _ _ _ _ _ _ _ zcod" * (version >= 34),
            "r1_2 x1_2! sbase1_2 r2_3 x2_3 sbase2_3 r3_1 x3_1 sbase3_1",
            *windings,
        ],
        "twotermdc": [
            "name mdc rdc setvl vschd _ rcomp",
            *(f"ip{end}! nb{end}=1 anmx{end} anmn{end} rc{end} xc{end} ebas{end}" for end in "ri"),
        ],
        "vscdc": [
            "name mdc=1 rdc",
            *(
                f"ibus{n}! type{n}=1 mode{n}=1 dcset{n} acset{n}=1 aloss{n} bloss{n} minloss{n} smax{n} imax{n} _ "
                f"maxq{n}=9999 minq{n}=-9999 vsreg{n}"
                for n in "12"
            ),
        ],
        "impcor": ["itable! tap refact imfact"],
        "ntermdc": ["name nconv ndcbs ndcln mdc"],
        "facts": ["name ibus! jbus mode=1 pdes qdes vset=1 shmx=9999 _ _ _ _ _ _ _ _ _ _ _ fcreg"],
        "swshunt": [f"ibus! {'shntid ' * is_35}_ adjm stat=1 _ _ _ {node}_ _ binit {blocks}"],
        "gne": ["name _ nterm", "stat=1"],
        "indmach": ["ibus! imid stat=1 _ _ _ _ _ _ _ mbase ratekv pcode=1 pset _ _ _ _ _ ra xa xm r1 x1 r2 x2 x3"],
        "sub": ["isub! name lati long"],
        "subnode": ["isub! inode! name ibus! stat=1 vm va"],
        "subswd": ["isub! inode! jnode! swdid name type=1 stat=1 nstat=1 xpu=0.0001"],
        "subterm": ["isub! ibus! inode! type jbus kbus eqid"],
    }

    def parse_field(text: str) -> tuple[str, Any]:
        name, _, default = text.rstrip("!").partition("=")
        return name, None if text.endswith("!") else json.loads(default) if default else _TEXT_DEFAULTS.get(name, 0)

    return {name: [[*map(parse_field, line.split())] for line in lines] for name, lines in texts.items()}


def _split_fields(line: str) -> list[str | None]:
    """Commas or blanks separate fields, and a slash starts a comment. An omitted field is None."""
    fields: list[str | None] = []
    has_value = False
    for token in _TOKEN.findall(line):
        if token != "," and token[0] != "/":
            fields.append(token)
        elif token == "," and not has_value:
            fields.append(None)
        has_value = token != ","
    return fields


def _check_case(case: Record) -> int:
    """Return the version."""
    version = int(case["rev"])
    if version not in VERSIONS:
        raise case.create_error(f"the RAW version is {version or 'not stated'}; expected 32, 33, 34 or 35")
    if case["ic"] != 0 or case["sbase"] <= 0:
        raise case.create_error(f"IC={case['ic']}, SBASE={case['sbase']}; expected 0 and a positive base")
    return version


class _TextReader:
    def __init__(self, text: str) -> None:
        lines = [item for item in enumerate(text.lstrip().split("\n"), 1) if not item[1].lstrip().startswith("@!")]
        self.records: Records = defaultdict(list)
        case = Record("caseid", "line 1")
        case.add_fields(_get_layouts(VERSIONS[-1])["caseid"][0], _split_fields(lines[0][1] if lines else ""))
        self.records["caseid"].append(case)
        self._version = _check_case(case)
        self._layouts = _get_layouts(self._version)
        rows = ((number, _split_fields(line.rstrip("\x1a"))) for number, line in lines[3:])
        self._lines = [row for row in rows if row[1]][::-1]
        self._number, self._has_ended = 3, False

    def read_sections(self) -> Records:
        if self._version >= 34 and self._lines and not re.fullmatch(r"[1-9]\d*", self._lines[-1][1][0] or ""):
            list(self._iterate_section("system-wide"))
        for section in _SECTIONS.split():
            if self._version >= 34 or section not in ("sysswd", "sub"):
                for fields in self._iterate_section(section):
                    self._read_record(section, fields)
        while self._lines and not self._has_ended:
            for _ in self._iterate_section("last"):
                raise InvalidInputError(f"line {self._number} follows the last section of version {self._version}")
        return self.records

    def _read_line(self, section: str) -> list[str | None]:
        if not self._lines:
            title = _TITLES.get(section, section)
            raise InvalidInputError(f"the file ends at line {self._number}, inside the {title} data")
        self._number, fields = self._lines.pop()
        return fields

    def _iterate_section(self, section: str) -> Iterator[list[str | None]]:
        """Yield the first line of each record. Only the sections after the transformers may be absent without a Q."""
        if not self._lines and section not in _SECTIONS.split()[:7]:
            return
        while not self._has_ended and (fields := self._read_line(section))[0] != "0":
            self._has_ended = fields[0] in ("Q", "q")
            if not self._has_ended:
                yield fields

    def _add_record(self, section: str, fields: Sequence[Any]) -> Record:
        record = Record(section, f"line {self._number}")
        record.add_fields(self._layouts[section][0], fields)
        self.records[section].append(record)
        return record

    def _read_record(self, section: str, fields: list[str | None]) -> None:
        if section not in self._layouts:
            return
        if section == "impcor":
            self._read_correction_table(fields)
            return
        record = self._add_record(section, fields)
        for index, layout in enumerate(self._layouts[section][1:]):
            record.add_fields(layout, [] if index == 3 and not record["kbus"] else self._read_line(section))
        skipped_count = 0
        if section == "ntermdc":
            skipped_count = record["nconv"] + record["ndcbs"] + record["ndcln"]
        elif section == "gne":
            record.add_fields([("nreal", 0), ("nintg", 0), ("nchar", 0)], fields[3 + int(record["nterm"]) :])
            skipped_count = sum(math.ceil(record[name] / 10) for name in ("nreal", "nintg", "nchar"))
        elif section == "sub":
            self._read_substation(record["isub"])
        for _ in range(int(skipped_count)):
            self._read_line(section)

    def _read_substation(self, number: int) -> None:
        for section in ("subnode", "subswd"):
            for fields in self._iterate_section(section):
                self._add_record(section, [number, *fields])
        for fields in self._iterate_section("subterm"):
            # The other buses of a branch precede its ID.
            kind = "".join(filter(None, fields[2:3])).strip("'\" ")
            stop = 3 + {"B": 1, "2": 1, "3": 2}.get(kind, 0)
            self._add_record("subterm", [number, *fields[:stop], *[0] * (5 - stop), *fields[stop:]])

    def _read_correction_table(self, fields: list[str | None]) -> None:
        """A point with the factor 0 ends the table. From version 34, factors are complex, and full lines continue."""
        number, values, width = fields[0], fields[1:], 3 if self._version >= 34 else 2
        while True:
            for start in range(0, len(values), width):
                point = self._add_record("impcor", [number, *values[start : start + width]])
                if point["refact"] == point["imfact"] == 0:
                    return
            if width == 2 or len(values) < 18 or (self._lines and self._lines[-1][1] == ["0"]):
                return
            values = self._read_line("impcor")


def parse_raw(text: str) -> Records:
    return _TextReader(text).read_sections()


def parse_rawx(text: str) -> Records:
    records: Records = defaultdict(list)
    try:
        network = json.loads(text)["network"]
        for section, lines in _get_layouts(VERSIONS[-1]).items():
            table, layout = network.get(section) or {}, [field for line in lines for field in line]
            names, rows = [name.lower() for name in table.get("fields", [])], table.get("data") or []
            for index, row in enumerate(rows if not rows or isinstance(rows[0], list) else [rows]):
                values, record = dict(zip(names, row, strict=False)), Record(section, f"{section} row {index + 1}")
                record.add_fields(layout, [values.get(name) for name, _ in layout])
                records[section].append(record)
            if section == "caseid":
                _check_case(records["caseid"][0])
    except InvalidInputError:
        raise
    except (ValueError, RecursionError, LookupError, TypeError, AttributeError) as error:
        raise InvalidInputError(f"invalid RAWX: {error!r}; expected JSON with network.caseid and tables") from error
    return records
