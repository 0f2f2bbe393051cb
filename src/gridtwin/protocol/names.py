"""The names under which people know elements. console/src/data/model.ts derives the same ones."""

from collections import Counter
from collections.abc import Sequence

from gridtwin.errors import InvalidInputError, NotFoundError
from gridtwin.protocol.operator import GridModel

BRANCH_KIND_NAMES = ("Line", "Transformer", "Coupler")
MAX_LISTED_MATCH_COUNT = 8


def format_display_name(noun: str, element_id: int, name: str, is_shared: bool) -> str:
    return f"{noun} {element_id}" if not name else f"{name} #{element_id}" if is_shared else name


def create_display_names(noun: str, ids: Sequence[int], names: Sequence[str]) -> list[str]:
    """Return distinct names: one that several elements share, as parallel circuits do, ends with the ID."""
    counts = Counter(names)
    pairs = zip(ids, names, strict=True)
    return [format_display_name(noun, element_id, name, counts[name] > 1) for element_id, name in pairs]


def list_display_names(model: GridModel, kind: str) -> list[str]:
    """`kind` is substation, bus, branch or breaker."""
    buses, branches = model.buses, model.branches
    if kind == "substation":
        return create_display_names("Substation", range(len(model.substations.name)), model.substations.name)
    if kind == "bus":
        return create_display_names("Bus", buses.id, buses.name)
    branch_names = create_display_names("Branch", branches.id, branches.name)
    if kind == "branch":
        return branch_names
    bus_names, substation_names = list_display_names(model, "bus"), list_display_names(model, "substation")
    names = []
    for branch, side in zip(model.breakers.branch_index, model.breakers.side, strict=True):
        bus = (branches.to_bus_index if side else branches.from_bus_index)[branch]
        home = bus_names[bus] if branches.kind[branch] else substation_names[buses.substation_index[bus]]
        names.append(f"{home}: {branch_names[branch]}")
    return names


def find_element_id(model: GridModel, kind: str, text: str) -> int | str:
    """Return the ID, or a substation's row, of the one element that `text` names. Letter case does not matter.

    `text` is an ID, a kind and an ID ("Line 40"), a name in the model, or a name that the console prints.
    """
    tables: dict[str, tuple[Sequence[int | str], Sequence[str]]] = {
        "substation": (range(len(model.substations.name)), model.substations.name),
        "bus": (model.buses.id, model.buses.name),
        "branch": (model.branches.id, model.branches.name),
        "breaker": (model.breakers.id, model.breakers.id),
    }
    ids, model_names = tables[kind]
    if kind == "breaker" and text in ids:
        return text
    source_ids = {"bus": model.buses.source_id, "branch": model.branches.source_id}.get(kind, [])
    if text and text in source_ids:
        return ids[source_ids.index(text)]
    display_names, needle = list_display_names(model, kind), _normalize(text)
    nouns = [BRANCH_KIND_NAMES[code] for code in model.branches.kind] if kind == "branch" else [kind] * len(ids)
    rows = [
        row
        for row, (element_id, noun, *names) in enumerate(zip(ids, nouns, model_names, display_names, strict=True))
        if needle in map(_normalize, (str(element_id), f"{kind} {element_id}", f"{noun} {element_id}", *names))
    ]
    if not rows:
        raise NotFoundError(f"no {kind} has the ID or name {text[:80]!r}")
    if len(rows) > 1:
        choices = [f'"{nouns[row]} {ids[row]}" for {display_names[row]!r}' for row in rows[:MAX_LISTED_MATCH_COUNT]]
        raise InvalidInputError(f"{text[:80]!r} names {len(rows)} elements; which one? Write {', or '.join(choices)}")
    return ids[rows[0]]


def _normalize(text: str) -> str:
    return " ".join(text.casefold().split())
