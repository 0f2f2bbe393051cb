"""An interpreter for the MATLAB subset of MATPOWER case files. It calls nothing outside `matlab_arrays`.

A statement that it does not support is an error, because skipping it could change the model. The exception is an
assignment to a field of a structure, whose error is raised only if the field is read.
"""

from dataclasses import dataclass
from typing import Any

import numpy as np

from gridtwin.arrays import FloatArray
from gridtwin.errors import InvalidInputError
from gridtwin.model.importers import matlab_arrays as arrays
from gridtwin.model.importers.matlab_syntax import Node, Parser, Statement, String, describe_line, remove_block_comments
from gridtwin.model.validation import format_value

MAX_WORK = 2_000_000_000
"""In array elements that are computed; each evaluated expression counts as at least _NODE_WORK."""
_NODE_WORK = 1000


def _number_columns(names: str, numbers: list[int] | range) -> dict[str, int]:
    return dict(zip(names.split(), numbers, strict=True))


_INDEX_FUNCTIONS = {
    "idx_bus": _number_columns(
        "PQ PV REF NONE BUS_I BUS_TYPE PD QD GS BS BUS_AREA VM VA BASE_KV ZONE VMAX VMIN LAM_P LAM_Q MU_VMAX MU_VMIN",
        [*range(1, 5), *range(1, 18)],
    ),
    "idx_brch": _number_columns(
        "F_BUS T_BUS BR_R BR_X BR_B RATE_A RATE_B RATE_C TAP SHIFT BR_STATUS PF QF PT QT MU_SF MU_ST ANGMIN ANGMAX "
        "MU_ANGMIN MU_ANGMAX",
        [*range(1, 12), *range(14, 20), 12, 13, 20, 21],
    ),
    "idx_gen": _number_columns(
        "GEN_BUS PG QG QMAX QMIN VG MBASE GEN_STATUS PMAX PMIN MU_PMAX MU_PMIN MU_QMAX MU_QMIN PC1 PC2 QC1MIN QC1MAX "
        "QC2MIN QC2MAX RAMP_AGC RAMP_10 RAMP_30 RAMP_Q APF",
        [*range(1, 11), *range(22, 26), *range(11, 22)],
    ),
    "idx_cost": _number_columns("PW_LINEAR POLYNOMIAL MODEL STARTUP SHUTDOWN NCOST COST", [1, 2, 1, 2, 3, 4, 5]),
}
"""The outputs of MATPOWER's functions, in order."""
_CONSTANTS = {name: float(number) for columns in _INDEX_FUNCTIONS.values() for name, number in columns.items()}
_DCLINE_COLUMNS = _number_columns(
    "F_BUS T_BUS BR_STATUS PF PT QF QT VF VT PMIN PMAX QMINF QMAXF QMINT QMAXT LOSS0 LOSS1", range(1, 18)
)
_OUTPUT_FUNCTIONS = ("disp", "display", "fprintf", "warning", "clc", "close", "format", "tic", "toc")
_EVALUATING_FUNCTIONS = ("eval", "evalc", "evalin", "assignin", "feval", "run")
_EVALUATION_ERRORS = (ValueError, TypeError, OverflowError, RecursionError)

_Accessors = tuple[tuple[str, Any], ...]


@dataclass(frozen=True)
class _Unevaluated:
    error: InvalidInputError


@dataclass(frozen=True)
class CaseFile:
    members: dict[str, Any]

    def get_matrix(self, name: str, column_count: int) -> FloatArray:
        """Return the first `column_count` columns of `mpc.<name>`."""
        if name not in self.members:
            raise InvalidInputError(f"mpc.{name} is missing; expected a MATPOWER case")
        matrix = _require_evaluated(self.members[name])
        if not isinstance(matrix, np.ndarray):
            raise InvalidInputError(f"mpc.{name}={format_value(matrix)}; expected a numeric matrix")
        if matrix.size == 0:
            return np.zeros((0, column_count))
        if matrix.shape[1] < column_count:
            raise InvalidInputError(f"mpc.{name} has {matrix.shape[1]} columns; expected at least {column_count}")
        return matrix[:, :column_count].astype(np.float64, copy=False)

    def get_names(self, name: str, row_count: int) -> list[str] | None:
        names = _require_evaluated(self.members.get(name, []))
        names = [names] if isinstance(names, str) else names
        if len(names) == 0:
            return None
        if len(names) != row_count or not all(isinstance(item, str) for item in names):
            raise InvalidInputError(f"mpc.{name} has {len(names)} items; expected text for each of {row_count} rows")
        return [item.strip() for item in names]


def parse_case_file(text: str) -> CaseFile:
    text = remove_block_comments(text)
    outputs, body = Parser(text).parse_file()
    interpreter = _Interpreter(text)
    with np.errstate(all="ignore"):
        interpreter.run_block(body)
    variables = interpreter.variables
    if len(outputs) >= 4:  # Format version 1 returns the matrices one by one.
        pairs = zip(("baseMVA", "bus", "gen", "branch"), outputs, strict=False)
        return CaseFile({name: variables[output] for name, output in pairs if output in variables})
    members = variables.get(outputs[0] if outputs else "mpc")
    return CaseFile(members if isinstance(members, dict) else {})


def _require_evaluated(value: Any) -> Any:
    if isinstance(value, _Unevaluated):
        raise value.error
    return value


class _Interpreter:
    """Values are two-dimensional arrays, text, flat lists for cell arrays, and dictionaries. No value is mutated."""

    def __init__(self, text: str) -> None:
        self.variables: dict[str, Any] = {}
        self._text = text
        self._work = 0
        self._end_values: list[int] = []

    def run_block(self, statements: list[Statement]) -> bool:
        """Return False after `return`."""
        for statement in statements:
            try:
                if not self._run_statement(statement):
                    return False
            except _EVALUATION_ERRORS as error:
                raise self._describe_error(statement, error) from error
        return True

    def _describe_error(self, statement: Statement, error: Exception) -> InvalidInputError:
        self._add_work(statement.position // 10)  # Counting lines reads the text up to the statement.
        source = format_value(self._text[statement.position : statement.position + 100].partition("\n")[0].strip())
        return InvalidInputError(f"{describe_line(self._text, statement.position)}: cannot evaluate {source}: {error}")

    def _run_statement(self, statement: Statement) -> bool:
        match statement.kind, statement.parts:
            case "return", _:
                return False
            case "if", [branches]:
                for condition, body in branches:
                    truth = arrays.to_logicals(self._evaluate(condition))
                    if truth.size and truth.all():
                        return self.run_block(body)
            case "for", [name, values, body]:
                for column in arrays.to_numbers(self._evaluate(values)).T:
                    self._add_work(_NODE_WORK)
                    self.variables[name] = column[:, None]
                    if not self.run_block(body):
                        return False
            case "command", [name, words]:
                self._run_command(name, words)
            case "evaluate", [Node("reference", (name, ()))] if name not in self.variables:
                self._run_command(name, [])
            case "evaluate", [Node("reference", (name, _))] if name in (*_OUTPUT_FUNCTIONS, "define_constants"):
                self._run_command(name, [])
            case "evaluate", [expression]:
                self._evaluate(expression)
            case "assign", [Node("matrix", (targets,)), Node("reference", (name, _))] if name in _INDEX_FUNCTIONS:
                numbers = list(_INDEX_FUNCTIONS[name].values())[: len(targets)]
                for target, number in zip(targets, numbers, strict=True):
                    self._assign(statement, target, Node("value", (np.full((1, 1), float(number)),)))
            case "assign", [target, expression]:
                self._assign(statement, target, expression)
        return True

    def _run_command(self, name: str, words: list[str]) -> None:
        if name == "define_constants":
            self.variables = {key: value for key, value in self.variables.items() if key not in _CONSTANTS}
        elif name == "clear" and all(word.isidentifier() for word in words):
            is_selective = words and not {"all", "variables"} & set(words)
            self.variables = {key: value for key, value in self.variables.items() if is_selective and key not in words}
        elif name not in _OUTPUT_FUNCTIONS:
            raise ValueError(f"the function {name} is not supported")

    def _assign(self, statement: Statement, target: Node, expression: Node) -> None:
        if target.kind != "reference":
            raise ValueError("the left side is not one variable")
        name, accessors = target.parts
        is_empty = expression.kind == "value" and getattr(expression.parts[0], "shape", None) == (0, 0)
        is_deletion = is_empty and bool(accessors) and accessors[-1][0] == "("
        try:
            value = self._store(
                self.variables.get(name), accessors, None if is_deletion else self._evaluate(expression)
            )
        except (*_EVALUATION_ERRORS, InvalidInputError) as error:
            source = self._text[statement.position : statement.position + 1000].partition("\n")[0]
            may_have_effects = any(f"{function}(" in source.replace(" ", "") for function in _EVALUATING_FUNCTIONS)
            if not accessors or accessors[0][0] != "." or may_have_effects or self._work > MAX_WORK:
                raise
            deferred = error if isinstance(error, InvalidInputError) else self._describe_error(statement, error)
            value = self._store(self.variables.get(name), accessors[:1], _Unevaluated(deferred))
        self.variables[name] = value

    def _store(self, container: Any, accessors: _Accessors, value: Any) -> Any:
        """Return `container` with `value` at `accessors`. A `value` of None deletes the elements."""
        if not accessors:
            return value
        (opener, key), container = accessors[0], _require_evaluated(container)
        if opener == "." and isinstance(container, dict | None):
            members = container or {}
            self._add_work(10 * len(members))
            return {**members, key: self._store(members.get(key), accessors[1:], value)}
        if opener == "." or len(accessors) > 1 or not isinstance(container, np.ndarray | list | None):
            raise ValueError("the left side is neither a field nor elements of a matrix")
        if isinstance(container, list) or opener == "{":
            items = [value] if opener == "{" else value
            if not isinstance(items, list | None) or not isinstance(container, list | None):
                raise ValueError("one side is a cell array and the other is not")
            # The operation is applied to the items' numbers, and number 0 is a gap.
            cells = [np.zeros((0, 0)), *(container or []), *(items or [])]
            numbers = np.arange(1.0, len(cells))[:, None]
            old, new = np.split(numbers, [len(container or [])])
            result = self._store(old, (("(", key),), None if items is None else new)
            self._add_work(100 * result.size)
            return [cells[int(number)] for number in result.ravel("F")]
        matrix = np.zeros((0, 0)) if container is None else container
        subscripts = self._evaluate_subscripts(matrix, key)
        self._add_work(matrix.size)
        if value is None:
            return arrays.delete_elements(matrix, subscripts)
        arrays.to_numbers(value)
        result = arrays.write_elements(matrix, subscripts, value)
        self._add_work(result.size - matrix.size)
        return result

    def _add_work(self, element_count: int) -> None:
        self._work += element_count
        if self._work > MAX_WORK:
            raise InvalidInputError(f"the case computes more than the limit of {MAX_WORK} array elements")

    def _evaluate(self, node: Node) -> Any:
        value = self._evaluate_node(node)
        size = value.size if isinstance(value, np.ndarray) else len(value)
        self._add_work(_NODE_WORK + (0 if node.kind == "value" else size))
        return value

    def _evaluate_node(self, node: Node) -> Any:
        match node.kind, node.parts:
            case "value", [value]:
                return value
            case "unary", [symbol, operand]:
                value = self._evaluate(operand)
                return value if symbol == "'" and isinstance(value, list) else arrays.apply_unary(symbol, value)
            case "binary", [("&&" | "||") as symbol, left, right]:
                truth = bool(arrays.to_scalar(arrays.to_logicals(self._evaluate(left))))
                if truth == (symbol == "&&"):
                    truth = bool(arrays.to_scalar(arrays.to_logicals(self._evaluate(right))))
                return np.full((1, 1), truth)
            case "binary", [symbol, left, right]:
                return arrays.apply_binary(symbol, self._evaluate(left), self._evaluate(right))
            case "range", operands:
                return arrays.create_range(*(arrays.to_scalar(self._evaluate(operand)) for operand in operands))
            case "cells", rows:
                return [self._evaluate(item) for row in rows for item in row]
            case "matrix", rows:
                joined = [self._concatenate([self._evaluate(item) for item in row], 1) for row in rows]
                return self._concatenate(joined, 0)
            case "reference", [name, accessors]:
                return self._read_reference(name, accessors)
        raise ValueError("a colon is not a value")

    def _concatenate(self, parts: list[Any], axis: int) -> Any:
        if all(isinstance(part, np.ndarray) for part in parts):
            return arrays.concatenate(parts, axis)
        if not all(isinstance(part, str | list) for part in parts):
            raise ValueError("brackets join text with other values")
        self._add_work(100 * sum(map(len, parts)))
        if axis == 1 and not any(isinstance(part, String | list) for part in parts):
            return "".join(parts)
        if len(parts) == 1:
            return parts[0]
        return [item for part in parts for item in (part if isinstance(part, list) else [part])]

    def _read_reference(self, name: str, accessors: _Accessors) -> Any:
        if name in self.variables:
            value = self.variables[name]
        elif name == "end" and self._end_values:
            value = np.full((1, 1), float(self._end_values[-1]))
        elif name in _CONSTANTS:
            value = np.full((1, 1), _CONSTANTS[name])
        else:
            has_arguments = bool(accessors) and accessors[0][0] == "("
            value = self._call_function(name, accessors[0][1] if has_arguments else [])
            accessors = accessors[has_arguments:]
        for opener, key in accessors:
            if opener == "." and isinstance(value, dict) and key in value:
                value = _require_evaluated(value[key])
            elif opener == "(" and isinstance(value, np.ndarray):
                value = arrays.read_elements(value, self._evaluate_subscripts(value, key))
            else:
                raise ValueError(f"{name} has no field {key}" if opener == "." else f"{name} cannot be indexed")
        return value

    def _call_function(self, name: str, nodes: list[Node]) -> Any:
        if name not in (*arrays.FUNCTIONS, "struct", "idx_dcline", "toggle_dcline", "isfield", "cellstr"):
            raise ValueError(f"{name} is neither a variable nor a supported function")
        match name, [self._evaluate(node) for node in nodes]:
            case "struct", [*items] if not any(isinstance(item, list) for item in items):
                return dict(zip(items[::2], items[1::2], strict=True))
            case "idx_dcline", []:
                return {key: np.full((1, 1), float(number)) for key, number in _DCLINE_COLUMNS.items()}
            case "toggle_dcline", [dict() as members, str() as switch] if switch == "on":
                return members
            case "isfield", [dict() as members, str() as key]:
                return np.full((1, 1), key in members)
            case "cellstr", [str() | list() as texts]:
                return texts
            case _, arguments if name in arrays.FUNCTIONS:
                return arrays.FUNCTIONS[name](*map(arrays.to_numbers, arguments))
        raise ValueError(f"these arguments of {name} are not supported")

    def _evaluate_subscripts(self, matrix: arrays.Matrix, nodes: list[Node]) -> list[arrays.Subscript]:
        subscripts = []
        for axis, node in enumerate(nodes):
            self._end_values.append(matrix.size if len(nodes) == 1 else matrix.shape[min(axis, 1)])
            try:
                subscripts.append(None if node.kind == "all" else self._evaluate(node))
            finally:
                self._end_values.pop()
        return subscripts
