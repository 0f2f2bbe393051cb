"""A parser for the MATLAB subset of MATPOWER case files. It never executes the file.

Besides literal matrices it evaluates the arithmetic with which distribution cases convert their units, such as
`mpc.bus(:, [PD, QD]) = mpc.bus(:, [PD, QD]) / 1e3`. Any other statement is an error: skipping it would silently
change the model.
"""

import ast
import io
import re
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from gridtwin.arrays import FloatArray
from gridtwin.errors import InvalidInputError
from gridtwin.model.validation import format_value

MAX_STATEMENT_COUNT = 1000
MAX_EXPRESSION_LENGTH = 500
MAX_EXPRESSION_CELL_COUNT = 100_000

_MATRIX_NAMES = ("baseMVA", "bus", "gen", "branch", "dcline")
_COLUMN_NAMES = (
    "PQ PV REF NONE",
    "BUS_I BUS_TYPE PD QD GS BS BUS_AREA VM VA BASE_KV ZONE VMAX VMIN",
    "F_BUS T_BUS BR_R BR_X BR_B RATE_A RATE_B RATE_C TAP SHIFT BR_STATUS",
    "GEN_BUS PG QG QMAX QMIN VG MBASE GEN_STATUS PMAX PMIN",
)
_FUNCTIONS = {"sqrt": np.sqrt, "sin": np.sin, "cos": np.cos, "tan": np.tan, "acos": np.arccos}
_OPERATORS = {ast.Add: np.add, ast.Sub: np.subtract, ast.Mult: np.multiply, ast.Div: np.divide, ast.Pow: np.power}

# Groups are atomic instead of possessive, because Python 3.11.2 matches possessive groups incorrectly.
_STRING = r"'(?>(?:[^'\n]++|'')*)'"
_BLOCK_COMMENT = re.compile(r"^[ \t]*+%\{[ \t]*+\n.*?(?:^[ \t]*+%\}[ \t]*+$|\Z)", re.MULTILINE | re.DOTALL)
# The first group is text that is kept. A continuation becomes a form feed, which counts as a line in messages.
_COMMENT = re.compile(rf"((?:[^'%#.]++|\.(?!\.\.)){{1,1000}}|{_STRING})|[%#][^\n]*+|(\.\.\.[^\n]*+\n)")
_SEPARATOR = re.compile(r"[\s;,]*+")
_LITERAL = re.compile(
    rf"mpc\.([\w.]++)\s*+=\s*+(?:\[([^\]]*+)\]|\{{((?>(?:[^'}}]++|{_STRING})*))\}}|{_STRING})(?=[ \t]*+(?:[;,\n]|\Z))"
)
_IGNORED = re.compile(r"function\b[^\n]*+|\[[\w\s,~]*+\]\s*+=\s*+idx_\w++|(?:define_constants|end(?:function)?)\b")
_CONDITIONAL = re.compile(r"if[ \t]++(\w++)[ \t]*+\n(.*?)\bend\b", re.DOTALL)
_ASSIGNMENT = re.compile(r"([\w.]++)[ \t]*+(\([^=;\n]*+)?=([^;\n]++)")


@dataclass
class CaseFile:
    matrices: dict[str, FloatArray] = field(default_factory=dict)
    bus_names: list[str] = field(default_factory=list)
    variables: dict[str, Any] = field(default_factory=dict)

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


def parse_case_file(text: str) -> CaseFile:
    if "%{" in text:
        text = _BLOCK_COMMENT.sub(lambda match: "\n" * match[0].count("\n"), text)
    text = _COMMENT.sub(lambda match: match[1] or ("\f" if match[2] else ""), text)
    case = CaseFile(variables={"Inf": np.inf, "inf": np.inf, "NaN": np.nan, "pi": np.pi})
    case.variables |= {name: index + 1.0 for names in _COLUMN_NAMES for index, name in enumerate(names.split())}
    position = 0
    for _ in range(MAX_STATEMENT_COUNT + 1):
        separator = _SEPARATOR.match(text, position)
        position = separator.end() if separator else position
        if position == len(text):
            return case
        try:
            position = _apply_statement(case, text, position)
        except InvalidInputError as error:
            line_number = 1 + text.count("\n", 0, position) + text.count("\f", 0, position)
            raise InvalidInputError(f"line {line_number}: {error}") from error
    raise InvalidInputError(f"the case has more than the limit of {MAX_STATEMENT_COUNT} statements")


def _apply_statement(case: CaseFile, text: str, position: int) -> int:
    """Apply the statement at `position` and return the position after it."""
    if match := _LITERAL.match(text, position):
        name = match[1]
        if name in _MATRIX_NAMES:
            case.matrices[name] = _parse_matrix(case, name, match[2] or "")
        elif name == "bus_name":
            case.bus_names = [item[1:-1].replace("''", "'").strip() for item in re.findall(_STRING, match[3] or "")]
        return match.end()
    if match := _IGNORED.match(text, position):
        return match.end()
    match = _CONDITIONAL.match(text, position)
    if (
        match
        and np.array_equal(case.variables.get(match[1], 1), 0)
        and not re.search(r"\b(else|if|for|while)", match[2])
    ):
        return match.end()
    match = _ASSIGNMENT.match(text, position)
    if not match or match[1] == "mpc" or (match[2] and not match[1].startswith("mpc.")):
        statement = format_value(text[position : position + 100].partition("\n")[0])
        raise InvalidInputError(f"{statement} is not a statement of a MATPOWER case; expected an assignment to mpc")
    name = match[1].removeprefix("mpc.")
    if match[3].lstrip().startswith(("[", "{")) and not match[2]:
        raise InvalidInputError(f"{format_value(match[1])} is incomplete; expected a closing bracket and a semicolon")
    if name == match[1]:
        case.variables[name] = _evaluate_expression(case, match[3])
    elif name in _MATRIX_NAMES and match[2]:
        _evaluate_expression(case, match[3], target=match[1] + match[2])
    elif name in _MATRIX_NAMES:
        case.matrices[name] = np.array(_evaluate_expression(case, match[3]), np.float64, ndmin=2)
    return match.end()


def _parse_matrix(case: CaseFile, name: str, body: str) -> FloatArray:
    body = body.replace(";", "\n").replace(",", " ")
    if not body.strip():
        return np.zeros((0, 0))
    try:
        return np.loadtxt(io.StringIO(body), ndmin=2, comments=None)
    except ValueError:
        rows = [row for row in map(str.split, body.split("\n")) if row]
    values: list[float] = []
    expression_count = 0
    for number, row in enumerate(rows, 1):
        try:
            if len(row) != len(rows[0]):
                raise InvalidInputError(f"it has {len(row)} columns; expected {len(rows[0])}, as in row 1")
            for cell in row:
                try:
                    values.append(float(cell))
                except ValueError:
                    expression_count += 1
                    if expression_count > MAX_EXPRESSION_CELL_COUNT or "mpc" in cell:
                        raise InvalidInputError(f"{format_value(cell)} is not a number") from None
                    values.append(float(np.ravel(_evaluate_expression(case, cell))[0]))
        except InvalidInputError as error:
            raise InvalidInputError(f"mpc.{name} row {number}: {error}") from error
    return np.array(values).reshape(len(rows), -1)


def _evaluate_expression(case: CaseFile, expression: str, target: str | None = None) -> Any:
    """Return the value of `expression`, after assigning it to the matrix elements that `target` names."""
    try:
        with np.errstate(all="ignore"):
            value = _evaluate_node(case, _parse_expression(expression))
            if target is not None:
                matrix, index = _locate_elements(case, _parse_expression(target))
                matrix[index] = value
    except (SyntaxError, ValueError, LookupError, TypeError, OverflowError, RecursionError, MemoryError) as error:
        statement = format_value(f"{target or ''}{'=' if target else ''}{expression}".strip())
        raise InvalidInputError(f"cannot evaluate {statement}; expected a number or simple arithmetic") from error
    return value


def _parse_expression(expression: str) -> ast.expr:
    if len(expression) > MAX_EXPRESSION_LENGTH:
        raise InvalidInputError(f"an expression is longer than the limit of {MAX_EXPRESSION_LENGTH} characters")
    expression = re.sub(r"\.(?=[*/^])", "", expression).replace("^", "**").replace(":", "...")
    return ast.parse(re.sub(r"(?<=\w)\s+(?=\w)", ",", expression).strip(), mode="eval").body


def _evaluate_node(case: CaseFile, node: ast.expr) -> Any:
    match node:
        case ast.Constant(value=int() | float() as number):
            return float(number)
        case ast.Name(id=name):
            return case.variables[name]
        case ast.UnaryOp(op=ast.USub(), operand=operand):
            return -_evaluate_node(case, operand)
        case ast.BinOp(left=left, op=operator, right=right):
            operands = _evaluate_node(case, left), _evaluate_node(case, right)
            if min(map(np.size, operands)) > 1 and np.shape(operands[0]) != np.shape(operands[1]):
                raise ValueError("the operands' shapes differ")
            return _OPERATORS[type(operator)](*operands)
        case ast.Attribute(value=ast.Name(id="mpc"), attr="baseMVA"):
            return case.matrices["baseMVA"].item()
        case ast.Call(func=ast.Name(id=name), args=[argument]):
            return _FUNCTIONS[name](_evaluate_node(case, argument))
    matrix, index = _locate_elements(case, node)
    return matrix[index]


def _locate_elements(case: CaseFile, node: ast.expr) -> tuple[FloatArray, Any]:
    match node:
        case ast.Call(func=ast.Attribute(value=ast.Name(id="mpc"), attr=name), args=[rows, columns]):
            matrix = case.matrices[name]
            return matrix, np.ix_(
                *map(lambda axis, size: _evaluate_index(case, axis, size), (rows, columns), matrix.shape)
            )
    raise ValueError("the expression is not a matrix reference")


def _evaluate_index(case: CaseFile, node: ast.expr, size: int) -> Any:
    if isinstance(node, ast.Constant) and node.value is Ellipsis:
        return np.arange(size)
    items = node.elts if isinstance(node, ast.List) else [node]
    index = np.array([np.asarray(_evaluate_node(case, item)).item() for item in items]) - 1
    if np.any((index < 0) | (index != np.floor(index))):
        raise ValueError("an index is not a positive integer")
    return index.astype(np.int64)
