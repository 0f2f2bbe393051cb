"""`OperatorClient` rejects a whole response that has an enumeration value which its release does not define."""

import json
from pathlib import Path

import msgspec

from gridtwin.protocol import alarms, history, operator, subscription, what_if

RELEASED_PATH = Path(__file__).with_name("enumerations-0.4.0.json")
"""The result of `list_enumerations` in release 0.4.0."""


def list_values(schema):
    nested = [*schema.get("anyOf", []), *([schema["items"]] if isinstance(schema.get("items"), dict) else [])]
    return sorted([*schema.get("enum", []), *(value for item in nested for value in list_values(item))])


def list_enumerations():
    """Return the values of each enumerated field of the API's messages, by "Struct.field"."""
    structs = [
        item
        for module in (alarms, history, operator, subscription, what_if)
        for item in vars(module).values()
        if isinstance(item, type) and issubclass(item, msgspec.Struct)
    ]
    return {
        f"{name}.{field}": values
        for name, component in sorted(msgspec.json.schema_components(structs)[1].items())
        for field, schema in component.get("properties", {}).items()
        if (values := list_values(schema))
    }


def test_fields_of_release_0_4_0_keep_their_values():
    released, current = json.loads(RELEASED_PATH.read_text()), list_enumerations()
    assert {name: current.get(name) for name in released} == released
