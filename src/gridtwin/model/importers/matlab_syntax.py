"""A parser for the MATLAB subset of case files, with MATLAB's rules for comments, white space and precedence."""

import io
import re
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, NamedTuple

import numpy as np

from gridtwin.errors import InvalidInputError
from gridtwin.model.validation import format_value

MAX_TOKEN_COUNT = 2_000_000
"""A matrix of plain numbers, or a cell array of plain text, counts as one token."""
MAX_NESTING_DEPTH = 32

# Groups are atomic instead of possessive, because Python 3.11.2 matches possessive groups incorrectly.
_TEXT = r"""'(?>(?:[^'\n]++|'')*)'|"(?>(?:[^"\n]++|"")*)\""""
_COMMENT = r"[%#][^\n]*+"
_BLANK = re.compile(rf"(?>(?:[^\S\n]++|\.\.\.[^\n]*+\n?|{_COMMENT})*)")
_TOKEN = re.compile(
    r"(?P<number>(?:\d++(?:\.(?![*/\\^']|\.\.)\d*+)?|\.\d++)(?:[eEdD][+-]?\d++)?)|(?P<name>[A-Za-z]\w*+)"
    r"|(?P<symbol>\.[*/\\^']|[=~!<>]=|&&|\|\||.|\n|\Z)",
    re.ASCII,
)
_QUOTED = re.compile(_TEXT)
_PLAIN_MATRIX = re.compile(rf"((?>(?:[-+\d.eE\s;,]++|[Ii]nf|NaN|nan|{_COMMENT})*))\]")
_PLAIN_CELLS = re.compile(rf"((?>(?:[\s;,]++|{_TEXT}|{_COMMENT})*))\}}")
_CELL_ITEM = re.compile(rf"({_TEXT})|{_COMMENT}")
_BLOCK_MARKER = re.compile(r"^[ \t]*+[%#]([{}])[ \t]*+$", re.MULTILINE)
_COMMAND_WORDS = re.compile(r"[ \t]++(?=[A-Za-z])([^\n;,%#=]*+)(?!=)")
_PRECEDENCE = {
    symbol: level
    for level, symbols in enumerate(("||", "&&", "|", "&", "== ~= != < <= > >=", ":", "+ -", "* / \\ .* ./ .\\"))
    for symbol in symbols.split()
}
_UNARY_SYMBOLS = ("-", "+", "~", "!")
_SEPARATORS = (";", ",", "\n")
_BLOCK_ENDS = ("end", "endif", "endfor", "endfunction", "else", "elseif", "function", "")
_BLOCK_STARTS = ("function", "if", "for", "parfor", "while", "switch", "try")
_BLOCK_CLOSERS = ("end", "endfunction", "endif", "endfor", "endparfor", "endwhile", "endswitch", "end_try_catch")
_UNSUPPORTED_KEYWORDS = ("while", "switch", "try", "global", "persistent", "parfor", "break", "continue")


class Node(NamedTuple):
    kind: str
    parts: tuple[Any, ...]


class Statement(NamedTuple):
    kind: str
    position: int
    parts: tuple[Any, ...]


class String(str):
    """Text in double quotes, which brackets do not join."""


def remove_block_comments(text: str) -> str:
    """Replace each block comment, which may contain others, by as many comment lines."""
    parts, depth, kept_from, start = [], 0, 0, 0
    for marker in _BLOCK_MARKER.finditer(text) if "%{" in text or "#{" in text else ():
        if marker[1] == "{":
            start, depth = start if depth else marker.start(), depth + 1
        elif depth == 1:
            parts += [text[kept_from:start], "%\n" * text.count("\n", start, marker.end())]
            depth, kept_from = 0, marker.end()
        else:
            depth = max(depth - 1, 0)
    return "".join([*parts, text[kept_from : start if depth else None]])


def describe_line(text: str, position: int) -> str:
    line_number = 1 + text.count("\n", 0, position)
    return f"line {line_number}"


class Parser:
    def __init__(self, text: str) -> None:
        self._text = text
        self._token_count = self._depth = 0
        self._is_in_matrix = False
        self._move_to(0)

    def parse_file(self) -> tuple[list[str], list[Statement]]:
        """Return the outputs and the body of the main function or script. Other functions are never called."""
        outputs = ["mpc"]
        self._skip_separators()
        if self._accept("function"):
            header = self._text[self._start : self._start + 1000].partition("\n")[0].partition("%")[0]
            outputs = re.findall(r"\w+", header.partition("=")[0]) if "=" in header else outputs
            while self._token not in ("\n", ";", ""):
                self._advance()
        body = self._parse_block()
        while self._token == "function" and self._skip_function():
            body += self._parse_block()
        if self._token in ("end", "endfunction"):
            self._advance()
            self._skip_separators()
        if self._token not in ("function", ""):
            raise self._create_error("the end of the file, or another function")
        return outputs, body

    def _move_to(self, position: int) -> None:
        blank = _BLANK.match(self._text, position)
        assert blank is not None
        match = _TOKEN.match(self._text, blank.end())
        assert match is not None
        self._token, self._token_kind, (self._start, self._end) = match[0], match.lastgroup, match.span()
        self._has_space = self._start > position
        self._token_count += 1
        if self._token_count > MAX_TOKEN_COUNT:
            raise InvalidInputError(f"the case has more than the limit of {MAX_TOKEN_COUNT} tokens")

    def _advance(self) -> str:
        token = self._token
        self._move_to(self._end)
        return token

    def _skip_function(self) -> bool:
        """Skip the function that starts here. Return whether it has an `end`, after which the code around it goes on.

        In a file whose functions have no `end`, this skips all the rest.
        """
        block_depth = bracket_depth = 0
        is_after_value = False
        while self._token:
            is_transpose = self._token == "'" and is_after_value and not self._has_space
            if not is_transpose and (quoted := _QUOTED.match(self._text, self._start)):
                self._end = quoted.end()
            is_after_value = self._token_kind != "symbol" or self._token in (")", "]", "}", "'", ".'")
            token = self._advance()
            bracket_depth += (token in ("(", "[", "{")) - (token in (")", "]", "}"))
            if bracket_depth == 0:
                block_depth += (token in _BLOCK_STARTS) - (token in _BLOCK_CLOSERS)
                if block_depth == 0:
                    return True
        return False

    def _accept(self, token: str) -> bool:
        is_present = self._token == token
        if is_present:
            self._advance()
        return is_present

    def _expect(self, token: str) -> None:
        if not self._accept(token):
            raise self._create_error(repr(token))

    def _create_error(self, expected: str) -> InvalidInputError:
        found = format_value(self._text[self._start : self._start + 40].partition("\n")[0] or self._token)
        location = describe_line(self._text, self._start)
        return InvalidInputError(
            f"{location}: found {found if self._token else 'the end of the file'}; expected {expected}"
        )

    def _skip_separators(self) -> None:
        while self._token in _SEPARATORS:
            self._advance()

    @contextmanager
    def _nest(self, is_in_matrix: bool) -> Iterator[None]:
        if self._depth == MAX_NESTING_DEPTH:
            raise self._create_error(f"at most {MAX_NESTING_DEPTH} levels of nesting")
        outer, self._is_in_matrix = self._is_in_matrix, is_in_matrix
        self._depth += 1
        yield
        self._depth -= 1
        self._is_in_matrix = outer

    def _parse_block(self) -> list[Statement]:
        statements = []
        with self._nest(False):
            self._skip_separators()
            while self._token not in _BLOCK_ENDS:
                position = self._start
                kind, *parts = self._parse_statement()
                statements.append(Statement(kind, position, tuple(parts)))
                if self._token not in (*_SEPARATORS, *_BLOCK_ENDS):
                    raise self._create_error("the end of the statement")
                self._skip_separators()
        return statements

    def _parse_statement(self) -> tuple[Any, ...]:
        if self._token in _UNSUPPORTED_KEYWORDS:
            raise self._create_error("an assignment, if, for or return")
        if self._accept("return"):
            return ("return",)
        if self._accept("if"):
            branches = [(self._parse_expression(), self._parse_block())]
            while self._accept("elseif"):
                branches.append((self._parse_expression(), self._parse_block()))
            if self._accept("else"):
                branches.append((Node("value", (np.ones((1, 1)),)), self._parse_block()))
            self._expect("endif" if self._token == "endif" else "end")
            return "if", branches
        if self._accept("for"):
            name = self._advance()
            self._expect("=")
            loop = "for", name, self._parse_expression(), self._parse_block()
            self._expect("endfor" if self._token == "endfor" else "end")
            return loop
        if self._token_kind == "name" and (words := _COMMAND_WORDS.match(self._text, self._end)):
            command = "command", self._token, words[1].split()
            self._move_to(words.end())
            return command
        target = self._parse_expression()
        return ("assign", target, self._parse_expression()) if self._accept("=") else ("evaluate", target)

    def _parse_expression(self, min_level: int = 0) -> Node:
        left = self._parse_unary()
        while (level := _PRECEDENCE.get(self._token, -1)) >= min_level:
            # Between brackets, `a -b` is two elements, while `a - b` and `a-b` are one.
            is_sign = self._token in "+-" and self._has_space and not self._text[self._end : self._end + 1].isspace()
            if self._is_in_matrix and is_sign and not self._text.startswith("...", self._end):
                break
            symbol, right = self._advance(), self._parse_expression(level + 1)
            if symbol != ":":
                left = Node("binary", (symbol, left, right))
            elif self._accept(":"):
                left = Node("range", (left, right, self._parse_expression(level + 1)))
            else:
                left = Node("range", (left, Node("value", (np.ones((1, 1)),)), right))
        return left

    def _parse_unary(self, is_exponent: bool = False) -> Node:
        """Powers and transposes bind more tightly than a sign, and from left to right: -2^3^2 is -((2^3)^2)."""
        if self._token in _UNARY_SYMBOLS:
            with self._nest(self._is_in_matrix):
                return Node("unary", (self._advance(), self._parse_unary(is_exponent)))
        node = self._parse_reference()
        while not is_exponent:
            if self._token in ("^", ".^"):
                node = Node("binary", (self._advance(), node, self._parse_unary(is_exponent=True)))
            elif self._token in ("'", ".'") and not (self._is_in_matrix and self._has_space):
                node = Node("unary", (self._advance()[-1], node))
            else:
                break
        return node

    def _parse_reference(self) -> Node:
        if self._token_kind != "name":
            return self._parse_primary()
        name, accessors = self._advance(), []
        while self._token in (".", "(", "{") and not (self._is_in_matrix and self._has_space):
            opener = self._advance()
            if opener == "." and self._token_kind != "name":
                raise self._create_error("a field name")
            accessors.append((opener, self._advance() if opener == "." else self._parse_arguments(opener)))
        return Node("reference", (name, tuple(accessors)))

    def _parse_arguments(self, opener: str) -> list[Node]:
        arguments: list[Node] = []
        with self._nest(False):
            while not self._accept(")" if opener == "(" else "}"):
                if arguments:
                    self._expect(",")
                arguments.append(Node("all", ()) if self._accept(":") else self._parse_expression())
        return arguments

    def _parse_primary(self) -> Node:
        if self._token_kind == "number":
            if self._text[self._end : self._end + 1].isalpha():
                raise self._create_error("a real number")
            return Node("value", (np.full((1, 1), float(self._advance().lower().replace("d", "e"))),))
        if quoted := _QUOTED.match(self._text, self._start):
            self._move_to(quoted.end())
            return Node("value", (_unquote(quoted[0]),))
        if self._token in ("[", "{"):
            return self._parse_plain_literal() or self._parse_rows()
        if not self._accept("("):
            raise self._create_error("a value")
        with self._nest(False):
            node = self._parse_expression()
        self._expect(")")
        return node

    def _parse_plain_literal(self) -> Node | None:
        """Convert a literal without expressions in one call, which is many times faster than token by token."""
        match = (_PLAIN_MATRIX if self._token == "[" else _PLAIN_CELLS).match(self._text, self._end)
        if match is None:
            return None
        value: Any
        if self._token == "{":
            value = [_unquote(item) for item in _CELL_ITEM.findall(match[1]) if item]
        else:
            body = re.sub(_COMMENT, "", match[1])
            if re.search(r",[ \t]*+,", body):
                return None
            body = body.replace(";", "\n").replace(",", " ")
            try:
                value = np.loadtxt(io.StringIO(body), ndmin=2, comments=None) if body.strip() else np.zeros((0, 0))
            except ValueError:
                return None
        self._move_to(match.end())
        return Node("value", (value,))

    def _parse_rows(self) -> Node:
        start = self._start
        kind, closer = ("matrix", "]") if self._advance() == "[" else ("cells", "}")
        rows: list[list[Node]] = [[]]
        with self._nest(True):
            while self._token != closer:
                if self._token in ("", "="):
                    raise self._create_error(f"{closer!r} to close the bracket of {describe_line(self._text, start)}")
                if self._token in (";", "\n"):
                    self._advance()
                    rows.append([])
                elif self._token == "~" and self._text[self._end : self._end + 20].lstrip(" \t")[:1] in (",", "]"):
                    rows[-1].append(Node("reference", (self._advance(), ())))
                    self._accept(",")
                else:
                    rows[-1].append(self._parse_expression())
                    if not (self._accept(",") or self._has_space or self._token in (";", "\n", closer, "")):
                        raise self._create_error("a separator")
        self._advance()
        return Node(kind, tuple(row for row in rows if row))


def _unquote(quoted: str) -> str:
    text = quoted[1:-1].replace(2 * quoted[0], quoted[0])
    return text if quoted[0] == "'" else String(text)
