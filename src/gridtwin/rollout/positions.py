"""Keeps the map as operators know it when a model without coordinates changes."""

from dataclasses import replace

import numpy as np

from gridtwin.model.grid import Grid
from gridtwin.model.layout import compute_layout
from gridtwin.model.tables import find_rows

NEW_SUBSTATION_DISTANCE_KM = 3.0


def keep_positions(previous: Grid, grid: Grid) -> Grid:
    """If an importer computed the positions of `grid`, take those of `previous`: one new line would move them all.

    A new substation is placed beside a neighbour.
    """
    substations, substation = grid.substations, grid.buses.substation_index
    position = np.column_stack([substations.x_km, substations.y_km])
    old_bus, is_old = find_rows(previous.buses.id, grid.buses.id)
    old_substation = previous.buses.substation_index[old_bus[is_old]]
    kept, is_placed = position.copy(), np.zeros(len(substations), np.bool_)
    kept[substation[is_old]] = np.column_stack([previous.substations.x_km, previous.substations.y_km])[old_substation]
    is_placed[substation[is_old]] = True
    ends = substation[np.stack([grid.branches.from_bus_index, grid.branches.to_bus_index])]
    if np.array_equal(kept, position) or not np.allclose(position, compute_layout(len(substations), *ends), atol=0.02):
        return grid
    source, target = np.concatenate([ends, ends[::-1]], axis=1)
    while (is_frontier := is_placed[source] & ~is_placed[target]).any():
        rows = target[is_frontier]
        kept[rows] = kept[source[is_frontier]] + NEW_SUBSTATION_DISTANCE_KM * np.column_stack(
            [np.cos(rows), np.sin(rows)]
        )
        is_placed[rows] = True
    return replace(grid, substations=replace(substations, x_km=kept[:, 0].copy(), y_km=kept[:, 1].copy()))
