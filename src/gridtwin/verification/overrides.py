"""Command-line changes to a scenario, such as `traffic.readings_per_s=5e6`."""

import tomllib
from collections.abc import Sequence
from typing import Any

import msgspec

from gridtwin.errors import InvalidInputError
from gridtwin.simulator.scenario import Scenario


def _parse_value(text: str) -> Any:
    """Read a TOML value. `none` is None, and any other word is a string."""
    try:
        return tomllib.loads(f"value = {text}")["value"]
    except (tomllib.TOMLDecodeError, RecursionError):
        return None if text == "none" else text


def apply_overrides(scenario: Scenario, overrides: Sequence[str]) -> Scenario:
    """Each override is `key=value`, where the key is a dotted path whose numbers index arrays of tables."""
    document = msgspec.json.decode(msgspec.json.encode(scenario))
    for override in overrides:
        key, separator, text = override.partition("=")
        if not separator:
            raise InvalidInputError(f"--set {override!r}; expected KEY=VALUE, for example duration_s=20")
        *parents, leaf = [int(name) if name.isdecimal() else name for name in key.strip().split(".")]
        table = document
        try:
            for name in parents:
                table = table[name]
            table[leaf] = _parse_value(text.strip())
        except (KeyError, IndexError, TypeError):
            raise InvalidInputError(f"--set {override!r}: the scenario has no key={key!r}") from None
    try:
        return msgspec.convert(document, Scenario)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"--set {' '.join(overrides)}: {error}") from error
