"""The empty cells of a pandapower network for which `runpp` has no default. An absent column has its default."""

import numpy as np

from gridtwin.model.importers.pandapower_network import Network
from gridtwin.model.importers.records import Records

_EQUATION_FIELDS = {
    "line": ("g_us_per_km", "parallel"),
    "trafo": ("shift_degree", "parallel"),
    "trafo3w": ("shift_mv_degree", "shift_lv_degree"),
    "impedance": ("gf_pu", "bf_pu", "gt_pu", "bt_pu"),
}
"""Telemetry can close a branch that is out of service, so it needs them too."""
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
        _require_cells(rows, ("in_service", *_EQUATION_FIELDS.get(rows.name, ())))
    for name, fields in _IN_SERVICE_EQUATION_FIELDS.items():
        _require_cells(network[name].select(network.locate_buses(name)[1]), fields)
    if network.options.trafo_model == "t":  # The ratios locate the magnetizing branch.
        rows = network["trafo"]
        rows = rows.select((rows.get_numbers("i0_percent") != 0) | (rows.get_numbers("pfe_kw") != 0))
        _require_cells(rows, ("leakage_resistance_ratio_hv", "leakage_reactance_ratio_hv"))
    shunts = network["shunt"]
    _require_cells(shunts.select(~shunts.get_flags("step_dependency_table", False)), ("p_mw", "q_mvar"))


def describe_missing_schedules(network: Network) -> list[str]:
    """Return notes on the empty cells of schedules, which a model for estimation does not need."""
    notes = []
    for name, fields in _SCHEDULE_FIELDS.items():
        rows = network[name].select(network[name].get_flags("in_service", True))
        notes += rows.describe_missing_values([field for field in fields if field in rows.columns])
    return notes


def _require_cells(rows: Records, fields: tuple[str, ...]) -> None:
    for field in fields:
        if field in rows.columns:
            rows.require(np.isfinite(rows.get_numbers(field, np.nan)), field, "a finite value")
