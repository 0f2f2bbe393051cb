"""`OperatorClient` rejects a whole response that has an enumeration value which its release does not define."""

import json
from pathlib import Path
from types import SimpleNamespace

import msgspec
from aiohttp.http import SERVER_SOFTWARE
from aiohttp.test_utils import make_mocked_request

from gridtwin.api.contingency_alarms import select_readable_alarms
from gridtwin.protocol import alarms, history, operator, subscription, what_if


def read_enumerations(release):
    """Return the result of `list_enumerations` in `release`."""
    return json.loads(Path(__file__).with_name(f"enumerations-{release}.json").read_text())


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


def list_sent_alarm_kinds(kinds):
    """Return those that the API sends to a client of release 0.4.0, which has aiohttp's own User-Agent."""
    request = make_mocked_request("GET", "/v1/alarms", {"User-Agent": SERVER_SOFTWARE})
    return [alarm.kind for alarm in select_readable_alarms(request, [SimpleNamespace(kind=kind) for kind in kinds])]


def test_fields_of_release_0_4_0_keep_their_values():
    released, current = read_enumerations("0.4.0"), list_enumerations()
    for name in ("Alarm.kind", "Condition.kind"):
        current[name] = list_sent_alarm_kinds(current[name])
    assert {name: current.get(name) for name in released} == released


def test_fields_of_release_0_5_0_keep_their_values():
    released, current = read_enumerations("0.5.0"), list_enumerations()
    assert {name: current.get(name) for name in released} == released
