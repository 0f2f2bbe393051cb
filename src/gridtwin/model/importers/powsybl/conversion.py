"""Conversion of a PSS/E RAW, CGMES or XIIDM file to a `Model`."""

from dataclasses import replace
from pathlib import Path

import numpy as np

from gridtwin.model.graph import find_components
from gridtwin.model.grid import BranchKind, CapabilityCurves, Grid, Substations, get_end_buses
from gridtwin.model.importers.builder import GridBuilder
from gridtwin.model.importers.measurements import Model
from gridtwin.model.importers.powsybl.branches import BranchConverter
from gridtwin.model.importers.powsybl.identifiers import derive_ids
from gridtwin.model.importers.powsybl.injections import add_injections
from gridtwin.model.importers.powsybl.measurements import convert_measurements
from gridtwin.model.importers.powsybl.nodes import BRANCH_SIDES, INJECTION_TABLES, Nodes, get_names
from gridtwin.model.layout import compute_layout
from gridtwin.model.powsybl_tables.process import Tables, read_tables
from gridtwin.model.tables import encode_names, find_rows, select_rows

KM_PER_DEGREE = 111.2


def read_powsybl(path: Path) -> Model:
    return convert_tables(read_tables(path))


def convert_tables(tables: Tables) -> Model:
    nodes = Nodes(tables)
    converter = BranchConverter(tables, nodes)
    builder = GridBuilder(derive_ids(nodes.source_id), nodes.name, nodes.base_kv)
    buses = builder.buses
    buses.is_inner_point[converter.inner_points] = True
    buses.is_earth[nodes.get_buses("grounds")[nodes.is_connected("grounds")]] = True
    buses.voltage_pu[:] = nodes.get_configured_column("v_mag") / nodes.base_kv
    buses.angle_deg[:] = nodes.get_configured_column("v_angle")
    # Only busbars have limits, so that one voltage raises one alarm.
    is_busbar = np.pad(nodes.is_busbar, (0, len(buses) - len(nodes.is_busbar)))
    # Where a voltage level has none, as in a ring bus, the limits that it states apply at its equipment.
    is_substitute = np.zeros(len(buses), np.bool_)
    terminals = [(name, "") for name in INJECTION_TABLES]
    terminals += [(name, side) for name, sides in BRANCH_SIDES.items() if name != "switches" for side in sides]
    is_substitute[np.concatenate([nodes.get_buses(*terminal) for terminal in terminals])] = True
    is_substitute &= ~np.isin(nodes.level, nodes.level[is_busbar])
    for column, name, unlimited_pu in ((buses.min_voltage_pu, "low", 0.0), (buses.max_voltage_pu, "high", np.inf)):
        limit_pu = nodes.levels[f"{name}_voltage_limit"][nodes.level] / nodes.base_kv
        bus_limit_pu = nodes.get_configured_column(f"{name}_voltage_pu")
        limit_pu = np.where(bus_limit_pu > 0, bus_limit_pu, limit_pu)
        column[:] = np.where(
            is_busbar | (is_substitute & (limit_pu > 0)), np.where(limit_pu > 0, limit_pu, column), unlimited_pu
        )
    converter.add_branches(builder)
    generator_ids = add_injections(builder, tables, nodes, converter.boundary_buses)
    grid = builder.build_grid(np.zeros((len(buses), 2)))
    grid = replace(
        grid,
        buses=replace(grid.buses, source_id=nodes.source_id),
        branches=replace(
            grid.branches,
            source_id=converter.source_id,
            switch_kind=converter.switch_kind,
            from_switch_kind=converter.end_switch_kind,
            to_switch_kind=converter.end_switch_kind,
        ),
        generators=replace(grid.generators, id=derive_ids(generator_ids), source_id=generator_ids),
    )
    grid = _add_capability_curves(_assign_substations(grid, tables, nodes), tables)
    notes = tuple(text.decode() for text in tables.get("notes", {}).get("text", ()))
    switch_ids = tuple(grid.branches.id[converter.end_switch_kind > 0].tolist())
    return replace(convert_measurements(grid, tables, nodes), grid_notes=notes, switch_ids=switch_ids)


def _assign_substations(grid: Grid, tables: Tables, nodes: Nodes) -> Grid:
    """Keep the file's substations, joined where a transformer or a branch without impedance connects two."""
    table, levels = tables["substations"], nodes.levels
    rows, is_found = find_rows(table["id"], levels["substation_id"])
    source = np.where(is_found, rows, len(table["id"]) + levels["row"])[nodes.level]
    names = np.concatenate([get_names(table), get_names(levels)])
    ends = source[get_end_buses(grid)]
    component = find_components(len(names), *ends[grid.branches.kind != BranchKind.LINE].T)[1]
    _, first_bus, substation = np.unique(component[source], return_index=True, return_inverse=True)
    first, positions = source[first_bus], tables["positions"]
    rows, is_found = find_rows(positions["id"], np.concatenate([table["id"], levels["id"]])[first])
    if is_found.all() and len(first):
        latitude, longitude = positions["latitude"][rows], positions["longitude"][rows]
        position = KM_PER_DEGREE * np.column_stack([longitude * np.cos(np.radians(latitude.mean())), latitude])
        position = (position - position.min(axis=0)).round(4)
    else:
        position = compute_layout(len(first), *substation[get_end_buses(grid)].astype(np.int32).T)
    substations = Substations(encode_names(names[first]), position[:, 0].copy(), position[:, 1].copy())
    return replace(
        grid, buses=replace(grid.buses, substation_index=substation.astype(np.int32)), substations=substations
    )


def _add_capability_curves(grid: Grid, tables: Tables) -> Grid:
    table, generators = tables["reactive_capability_curve_points"], grid.generators
    rows, is_found = find_rows(generators.source_id, table["id"])
    rows, values = rows[is_found], (table[name][is_found].clip(-1e9, 1e9) for name in ("p", "min_q", "max_q"))
    curves = CapabilityCurves(grid.buses.id[generators.bus_index[rows]], generators.id[rows], *values)
    return replace(grid, capability_curves=select_rows(curves, np.lexsort((curves.p_mw, curves.generator_id))))
