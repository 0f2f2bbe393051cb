"""The voltage dependence of pandapower's loads, extended wards, SVCs and converters."""

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray
from gridtwin.model.importers.builder import GridBuilder
from gridtwin.model.importers.pandapower_network import Network
from gridtwin.model.importers.records import Records

VSC_TABLES = ("vsc", "vsc_stacked", "vsc_bipolar", "b2b_vsc", "bi_vsc")
_CONSTANT_POWER = "what-ifs assume constant power"


def get_load_fractions(network: Network, notes: list[str]) -> FloatArray:
    """Return the fractions of `DependentLoads` for the table `load`. Before format 3.1, P and Q share a column."""
    rows = network["load"]
    fields = [
        f"const_{kind}_{part}_percent" if f"const_{kind}_{part}_percent" in rows.columns else f"const_{kind}_percent"
        for kind in "iz"
        for part in "pq"
    ]
    if not network.options.voltage_depend_loads:
        return np.zeros((len(fields), len(rows)))
    in_service = rows.select(network.locate_buses("load")[1])
    notes += in_service.describe_missing_values(sorted(rows.columns.keys() & fields), _CONSTANT_POWER)
    return np.array([np.nan_to_num(rows.get_finite_numbers(field)) / 100 for field in fields])


def add_compensators(builder: GridBuilder, network: Network, notes: list[str]) -> None:
    """An element with incomplete data gets no compensator, and a message in `notes`."""

    def read_numbers(rows: Records, field: str, is_needed: BoolArray) -> FloatArray:
        notes.extend(rows.select(is_needed).describe_missing_values([field], _CONSTANT_POWER))
        return np.where(is_needed, rows.get_finite_numbers(field), 0)

    rows, (bus, is_in_service) = network["svc"], network.locate_buses("svc")
    is_controlled = rows.get_flags("controllable", True)
    fixed_deg = read_numbers(rows, "thyristor_firing_angle_degree", is_in_service & ~is_controlled)
    limits_deg = rows.get_numbers("min_angle_degree", 90), rows.get_numbers("max_angle_degree", 180)
    angle_rad = np.deg2rad(np.where(is_controlled, np.nan_to_num(limits_deg, neginf=90, posinf=180), fixed_deg))
    reactor_ohm, capacitor_ohm = (read_numbers(rows, field, is_in_service) for field in ("x_l_ohm", "x_cvar_ohm"))
    reactor_siemens = (2 * (np.pi - angle_rad) + np.sin(2 * angle_rad)) / (np.pi * reactor_ohm)
    limits = -(reactor_siemens + 1 / capacitor_ohm) * builder.buses.base_kv[bus] ** 2
    setpoint = read_numbers(rows, "set_vm_pu", is_in_service & is_controlled)
    is_complete = is_in_service & np.isfinite(limits).all(axis=0) & np.isfinite(setpoint)
    setpoint[~is_controlled] = np.nan
    lowest, highest = np.sort(limits[:, is_complete], axis=0)
    builder.add_compensators(bus[is_complete], setpoint[is_complete], susceptance_limits=(lowest, highest))

    for name in ("xward", "ssc", *VSC_TABLES):
        rows, (bus, is_in_service) = network[name], network.locate_buses(name)
        is_controlled = rows.get_flags("controllable", True) & (name != "xward")
        is_fixed = is_in_service & ~is_controlled & (name not in VSC_TABLES)
        impedance = read_numbers(rows, "r_ohm", is_fixed) + 1j * read_numbers(rows, "x_ohm", is_fixed)
        impedance /= builder.buses.base_kv[bus] ** 2
        setpoint = read_numbers(rows, "vm_pu" if name == "xward" else "vm_internal_pu", is_fixed)
        for field, is_setpoint in _find_setpoint_fields(rows).items():
            is_needed = is_in_service & is_controlled & is_setpoint
            setpoint = np.where(is_needed, read_numbers(rows, field, is_needed), setpoint)
        is_source = (setpoint > 0) & np.isfinite(impedance)
        builder.add_compensators(bus[is_source], setpoint[is_source], impedance[is_source])


def _find_setpoint_fields(rows: Records) -> dict[str, BoolArray]:
    """Return, for each field, the converters whose control mode makes it the AC voltage that they hold."""
    if rows.name == "ssc":
        return {"set_vm_pu": np.ones(len(rows), np.bool_)}
    bipolar_mode = rows.get_texts("control_mode")
    return {
        "control_value_ac": np.isin(rows.get_texts("control_mode_ac"), ("vm_pu", "slack")),
        "control_value_1": bipolar_mode == "Vac_phi",
        "control_value_2": np.isin(bipolar_mode, ("Pac_Vac", "Vdc_Vac")),
    }
