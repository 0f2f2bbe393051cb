"""A parser for the MATLAB subset of MATPOWER case files. It never executes the file."""

import io
import re
from dataclasses import dataclass, field

import numpy as np

from gridtwin.arrays import FloatArray
from gridtwin.errors import InvalidInputError

_MATRIX_NAMES = ("baseMVA", "bus", "gen", "branch", "dcline")


@dataclass
class CaseFile:
    matrices: dict[str, FloatArray] = field(default_factory=dict)
    texts: dict[str, list[str]] = field(default_factory=dict)

    def get_matrix(self, name: str, column_count: int) -> FloatArray:
        """Return the first `column_count` columns of `mpc.<name>`."""
        if name not in self.matrices:
            raise InvalidInputError(f"mpc.{name} is missing; expected a MATPOWER case of format version 2")
        matrix = self.matrices[name]
        if matrix.size == 0:
            return np.zeros((0, column_count))
        if matrix.shape[1] < column_count:
            raise InvalidInputError(f"mpc.{name} has {matrix.shape[1]} columns; expected at least {column_count}")
        return matrix[:, :column_count]


def parse_case_file(content: bytes) -> CaseFile:
    text = re.sub(r"%[^\n]*", "", content.decode(errors="replace"))
    case = CaseFile()
    for match in re.finditer(r"mpc\.(\w+)\s*(\(|=\s*(?:\[([^\]]*)\]|\{([^}]*)\}|([^;\n]*)))", text):
        name = match[1]
        if name in _MATRIX_NAMES:
            if match[2] == "(":
                raise InvalidInputError(f"mpc.{name} is modified by a statement; expected literal matrices only")
            body = (match[3] or match[5] or "").replace(";", "\n").replace(",", " ")
            try:
                case.matrices[name] = np.loadtxt(io.StringIO(body), ndmin=2) if body.strip() else np.zeros((0, 0))
            except ValueError as error:
                raise InvalidInputError(f"mpc.{name}: {error}") from error
        elif name == "bus_name":
            case.texts[name] = re.findall(r"'([^']*)'", match[4] or "")
    return case
