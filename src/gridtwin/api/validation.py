"""Describes a rejected parameter or body in the caller's terms, not in those of the validator."""

import re

_TYPE_NAMES = {
    "int": "a whole number",
    "float": "a number",
    "str": "text",
    "bool": "true or false",
    "array": "a list",
    "object": "an object",
    "null": "null",
}
_REWRITES = (
    (r"Expected `str` matching regex .*", "expected an identifier exactly as the API or a link gave it"),
    (r"Object missing required field `(.*)`", r"\1 is missing"),
    (r"Object contains unknown field `(.*)`", r"\1 is unknown"),
    (r"Invalid enum value (.*)", r"\1 is not one of the choices that /openapi.json lists"),
    (r"of length <= (\d+)", r"with a length of at most \1"),
    (r"of length >= (\d+)", r"with a length of at least \1"),
    (r" <= ", " of at most "),
    (r" >= ", " of at least "),
    (r", got `\w+`", ""),
    (r"^Expected", "expected"),
)


def describe_validation_error(error: Exception) -> tuple[str, str]:
    """Return the path of the field that msgspec rejected, which may be empty, and what is wrong with it."""
    problem, _, location = str(error).partition(" - at `$")
    for pattern, replacement in _REWRITES:
        problem = re.sub(pattern, replacement, problem)
    problem = re.sub(
        r"`([\w |]+)`",
        lambda match: " or ".join(_TYPE_NAMES.get(name, name) for name in match[1].split(" | ")),
        problem,
    )
    return location.strip(".`"), problem
