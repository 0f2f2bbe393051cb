"""The voltage dependence of pandapower's loads, extended wards, SVCs and converters."""

import numpy as np

from gridtwin.arrays import FloatArray
from gridtwin.model.importers.builder import GridBuilder
from gridtwin.model.importers.pandapower_network import Network
from gridtwin.model.importers.records import Records

VSC_TABLES = ("vsc", "vsc_stacked", "vsc_bipolar", "b2b_vsc", "bi_vsc")


def get_load_fractions(network: Network) -> FloatArray:
    """Return the fractions of `DependentLoads` for the table `load`. Before format 3.1, P and Q share a column."""
    rows = network["load"]
    percent = [
        rows.get_numbers(f"const_{kind}_{part}_percent", rows.get_numbers(f"const_{kind}_percent", 0))
        for kind in "iz"
        for part in "pq"
    ]
    return np.array(percent) / 100 * network.options.voltage_depend_loads


def add_compensators(builder: GridBuilder, network: Network) -> None:
    rows, (bus, is_in_service) = network["svc"], network.locate_buses("svc")
    rows, bus = rows.select(is_in_service), bus[is_in_service]
    is_controlled = rows.get_flags("controllable", True)
    fixed_deg = rows.get_numbers("thyristor_firing_angle_degree", np.nan)
    limits_deg = rows.get_numbers("min_angle_degree", 90), rows.get_numbers("max_angle_degree", 180)
    angle_rad = np.deg2rad(np.where(is_controlled, limits_deg, fixed_deg))
    reactor_siemens = (2 * (np.pi - angle_rad) + np.sin(2 * angle_rad)) / (np.pi * rows.get_numbers("x_l_ohm", 0))
    limits = -(reactor_siemens + 1 / rows.get_numbers("x_cvar_ohm", 0)) * builder.buses.base_kv[bus] ** 2
    setpoint = np.where(is_controlled, rows.get_numbers("set_vm_pu", 1), np.nan)
    is_complete = np.isfinite(limits).all(axis=0)
    lowest, highest = np.sort(limits[:, is_complete], axis=0)
    builder.add_compensators(bus[is_complete], setpoint[is_complete], susceptance_limits=(lowest, highest))

    for name in ("xward", "ssc", *VSC_TABLES):
        rows, (bus, is_in_service) = network[name], network.locate_buses(name)
        impedance = rows.get_complex_numbers("r_ohm", "x_ohm", 0) / builder.buses.base_kv[bus] ** 2
        is_controlled = rows.get_flags("controllable", True) & (name != "xward")
        internal_pu = rows.get_numbers("vm_pu" if name == "xward" else "vm_internal_pu", np.nan)
        setpoint = np.where(is_controlled, _get_converter_setpoints(rows), internal_pu)
        is_source = is_in_service & (setpoint > 0)
        builder.add_compensators(bus[is_source], setpoint[is_source], (impedance * ~is_controlled)[is_source])


def _get_converter_setpoints(rows: Records) -> FloatArray:
    """Return the AC voltage that each converter holds, or NaN in a control mode that holds none."""
    if rows.name == "ssc":
        return rows.get_numbers("set_vm_pu", 1)
    bipolar_mode = rows.get_texts("control_mode")
    fields = {
        "control_value_ac": np.isin(rows.get_texts("control_mode_ac"), ("vm_pu", "slack")),
        "control_value_1": bipolar_mode == "Vac_phi",
        "control_value_2": np.isin(bipolar_mode, ("Pac_Vac", "Vdc_Vac")),
    }
    return np.select(list(fields.values()), [rows.get_numbers(field, 1) for field in fields], np.nan)
