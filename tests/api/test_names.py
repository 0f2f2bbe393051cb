"""Names that people type, and the words in which their mistakes are described."""

import pytest

from gridtwin.api.reports import describe_model
from gridtwin.errors import InvalidInputError, NotFoundError
from gridtwin.protocol.names import find_element_id, list_display_names


@pytest.fixture
def model(api_system):
    model = describe_model(api_system)
    model.branches.name[:3] = ["Langham - Marcombe", "Langham - Marcombe", str(model.branches.id[5])]
    model.branches.kind[0] = 0
    return model


def test_every_printed_name_finds_its_element(model):
    tables = {"bus": model.buses.id, "breaker": model.breakers.id, "substation": range(len(model.substations.name))}
    for kind, ids in tables.items():
        names = list_display_names(model, kind)[:20]
        assert [find_element_id(model, kind, name) for name in names] == list(ids[:20])
    first, second = model.branches.id[:2]
    assert find_element_id(model, "branch", f" line  {first}") == first
    assert find_element_id(model, "branch", f"langham - marcombe #{second}") == second


def test_ambiguous_text_asks_which(model):
    with pytest.raises(InvalidInputError, match=f'which one\\? Write "Line {model.branches.id[0]}"'):
        find_element_id(model, "branch", "Langham - Marcombe")
    with pytest.raises(InvalidInputError, match="names 2 elements"):
        find_element_id(model, "branch", str(model.branches.id[5]))
    with pytest.raises(NotFoundError, match="no bus has the ID or name 'Atlantis'"):
        find_element_id(model, "bus", "Atlantis")


@pytest.mark.parametrize(
    ("path", "body", "expected"),
    [
        ("/v1/what-ifs/abc", None, "id=abc is invalid: expected an identifier exactly as the API or a link gave it"),
        ("/v1/state?version=x", None, "version=x is invalid: expected a whole number"),
        ("/v1/violations?limit=0", None, "limit=0 is invalid: expected a whole number of at least 1"),
        ("/v1/alarms/acknowledge", {"ids": [1]}, "the request body is invalid: revision is missing"),
        ("/v1/alarms/acknowledge", {"ids": ["a"], "revision": 1}, "ids[0] is invalid: expected a whole number"),
    ],
)
async def test_errors_are_in_the_callers_words(cluster, path, body, expected):
    response = await cluster.request("POST" if body else "GET", path, role="operator", json=body)
    assert (await response.json())["error"]["message"] == expected
