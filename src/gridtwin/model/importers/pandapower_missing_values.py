"""The empty cells of a pandapower network for which `runpp` has no default. An absent column has its default."""

from collections.abc import Iterator

import numpy as np

from gridtwin.arrays import BoolArray
from gridtwin.model.importers.pandapower_network import WINDINGS, Network
from gridtwin.model.importers.records import Records

_EQUATION_FIELDS = {
    "line": ("g_us_per_km", "parallel"),
    "trafo": ("shift_degree", "parallel", "leakage_resistance_ratio_hv", "leakage_reactance_ratio_hv"),
    "trafo3w": ("shift_mv_degree", "shift_lv_degree"),
    "impedance": ("gf_pu", "bf_pu", "gt_pu", "bt_pu"),
}
_IN_SERVICE_EQUATION_FIELDS = {"ward": ("pz_mw", "qz_mvar"), "shunt": ("step",), "ext_grid": ("va_degree",)}
_PHASE_FIELDS = ("p_a_mw", "p_b_mw", "p_c_mw", "q_a_mvar", "q_b_mvar", "q_c_mvar")
_SCHEDULE_FIELDS = {
    **dict.fromkeys(("load", "sgen", "storage"), ("p_mw", "q_mvar", "scaling")),
    **dict.fromkeys(("asymmetric_load", "asymmetric_sgen"), (*_PHASE_FIELDS, "scaling")),
    "gen": ("p_mw", "vm_pu", "scaling", "slack"),
    "ext_grid": ("vm_pu",),
    "motor": ("pn_mech_mw", "loading_percent", "cos_phi", "efficiency_percent", "scaling"),
    "ward": ("ps_mw", "qs_mvar"),
    "xward": ("ps_mw", "qs_mvar", "pz_mw", "qz_mvar"),
    "dcline": ("p_mw", "loss_percent", "loss_mw", "vm_from_pu", "vm_to_pu"),
}


def refuse_missing_parameters(network: Network) -> None:
    """Refuse an empty cell on which the estimate depends. Call it after the element tables have been read."""
    for rows in network.values():
        _require_cells(rows, ("in_service",))
    for rows, field, is_missing in _find_missing_branch_cells(network):
        rows.require(~is_missing | ~rows.get_flags("in_service", True), field, "a finite value")
    for name, fields in _IN_SERVICE_EQUATION_FIELDS.items():
        _require_cells(network[name].select(network.locate_buses(name)[1]), fields)
    shunts = network["shunt"]
    _require_cells(shunts.select(~shunts.get_flags("step_dependency_table", False)), ("p_mw", "q_mvar"))


def describe_missing_schedules(network: Network) -> list[str]:
    """Return notes on the empty cells of schedules and out-of-service branches, which the estimate does not need."""
    notes = []
    for rows, field, is_missing in _find_missing_branch_cells(network):
        notes += rows.select(is_missing).describe_missing_values([field], "a default applies if the branch is closed")
    for name, fields in _SCHEDULE_FIELDS.items():
        rows = network[name].select(network[name].get_flags("in_service", True))
        notes += rows.describe_missing_values([field for field in fields if field in rows.columns])
    return notes


def describe_incomplete_branches(network: Network) -> dict[int, str]:
    """Return, by branch ID, a description of one empty cell of each branch that has any."""
    descriptions = {}
    for rows, field, is_missing in _find_missing_branch_cells(network):
        for winding in range(len(WINDINGS) if rows.name == "trafo3w" else 1):
            branch_ids = network.get_branch_ids(rows.name, winding)
            for row in np.flatnonzero(is_missing):
                descriptions[int(branch_ids[row])] = f"{rows.name} {rows.id[row]}: {field} has no finite value"
    return descriptions


def _find_missing_branch_cells(network: Network) -> Iterator[tuple[Records, str, BoolArray]]:
    """Yield each branch table and field, with the rows that need a value and have none."""
    for name, fields in _EQUATION_FIELDS.items():
        rows = network[name]
        for field in (field for field in fields if field in rows.columns):
            is_missing = np.isnan(rows.get_finite_numbers(field))
            if field.startswith("leakage"):  # The ratios locate the magnetizing branch of the T model.
                is_missing &= (rows.get_numbers("i0_percent") != 0) | (rows.get_numbers("pfe_kw") != 0)
                is_missing &= network.options.trafo_model == "t"
            yield rows, field, is_missing


def _require_cells(rows: Records, fields: tuple[str, ...]) -> None:
    for field in fields:
        if field in rows.columns:
            rows.require(np.isfinite(rows.get_numbers(field, np.nan)), field, "a finite value")
