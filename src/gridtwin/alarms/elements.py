"""The identities, names and locations of everything that can have an alarm."""

from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from gridtwin.arrays import IndexArray
from gridtwin.model.system import System, get_gateway_areas
from gridtwin.protocol.names import list_display_names
from gridtwin.protocol.operator import GridModel


@dataclass(frozen=True)
class Elements:
    keys: Sequence[int | str]
    """The identities that outlast a change of the model."""
    ids: Sequence[int | str]
    names: Sequence[str]
    areas: IndexArray
    buses: IndexArray | None = None
    branch_ends: Sequence[tuple[int, int]] = ()
    """Of breakers: (branch key, side). Their `ids` change with their first status sensor."""


def describe_elements(system: System, model: GridModel) -> dict[str, Elements]:
    """Return the elements of each kind. `model` describes `system`."""
    branches, breakers, area_count = system.grid.branches, system.breakers, system.partition.area_count
    bus_areas = np.repeat(np.arange(area_count, dtype=np.int32), np.diff(system.partition.bus_start))
    breaker_buses = np.stack([branches.from_bus_index, branches.to_bus_index])[breakers.side, breakers.branch_index]

    def locate(kind: str, keys: Sequence[int | str], ids: Sequence[int | str], buses: IndexArray) -> Elements:
        return Elements(keys, ids, list_display_names(model, kind), bus_areas[buses], buses)

    branch_keys = [model.branches.key[row] for row in breakers.branch_index.tolist()]
    branch_ends = list(zip(branch_keys, breakers.side.tolist(), strict=True))
    end_keys = [f"{branch_key}/{side}" for branch_key, side in branch_ends]
    gateway_ids, areas = model.gateway_ids, range(area_count)
    return {
        "bus": locate("bus", model.buses.id, model.buses.id, np.arange(len(bus_areas), dtype=np.int32)),
        "branch": locate("branch", model.branches.key, model.branches.id, branches.from_bus_index),
        "breaker": replace(locate("breaker", end_keys, model.breakers.id, breaker_buses), branch_ends=branch_ends),
        "gateway": Elements(gateway_ids, gateway_ids, gateway_ids, get_gateway_areas(system)),
        "area": Elements(areas, areas, [f"Area {area}" for area in areas], np.array(areas, np.int32)),
    }
