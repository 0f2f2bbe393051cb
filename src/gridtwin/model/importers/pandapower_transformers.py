"""pandapower's two- and three-winding transformers as pi-model branches."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import BoolArray, ComplexArray, FloatArray, IndexArray, Int64Array
from gridtwin.model.grid import BranchKind
from gridtwin.model.importers.builder import GridBuilder, avoid_zero_impedance, complete_complex, convert_to_star
from gridtwin.model.importers.records import Records
from gridtwin.model.tables import find_rows

WINDINGS = ("hv", "mv", "lv")


@dataclass(frozen=True)
class Terminals:
    """The identity and the connection of some branches."""

    id: Int64Array
    names: Sequence[str]
    ends: Sequence[IndexArray]
    is_closed: Sequence[BoolArray]


def add_transformers(builder: GridBuilder, rows: Records, characteristics: Records, terminals: Terminals) -> None:
    rows = _apply_characteristics(rows, characteristics)
    voltage_kv = [rows.get_positive_numbers(f"vn_{side}_kv") + 0j for side in ("hv", "lv")]
    for prefix in ("tap", "tap2"):
        factor, tap_side = _get_tap_factors(rows, prefix), rows.get_texts(f"{prefix}_side")
        voltage_kv = [
            kv * np.where(tap_side == side, factor, 1) for kv, side in zip(voltage_kv, ("hv", "lv"), strict=True)
        ]
    parallel, rating = rows.get_positive_numbers("parallel", 1), rows.get_positive_numbers("sn_mva")
    impedance = _get_impedance(rows, "vk_percent", "vkr_percent") / rating / parallel
    from_impedance = impedance.real * rows.get_numbers("leakage_resistance_ratio_hv", 0.5)
    from_impedance = from_impedance + 1j * impedance.imag * rows.get_numbers("leakage_reactance_ratio_hv", 0.5)
    _add_t_models(
        builder,
        terminals,
        voltage_kv,
        (from_impedance, impedance - from_impedance),
        _get_magnetizing_admittance(rows, rating) * parallel,
        rows.get_numbers("shift_degree", 0),
        rating * parallel * rows.get_numbers("df", 1),
    )


def add_three_winding_transformers(
    builder: GridBuilder, rows: Records, characteristics: Records, windings: Sequence[Terminals]
) -> None:
    """Add the branches from the high-voltage bus to the star point, and from there to the other two buses."""
    rows = _apply_characteristics(rows, characteristics)
    rating = [rows.get_positive_numbers(f"sn_{side}_mva") for side in WINDINGS]
    # The suffixes hv, lv and mv name the winding pairs hv-mv, hv-lv and mv-lv.
    impedances = convert_to_star(
        [
            _get_impedance(rows, f"vk_{suffix}_percent", f"vkr_{suffix}_percent") / np.minimum(rating[a], rating[b])
            for suffix, a, b in (("hv", 0, 1), ("lv", 0, 2), ("mv", 1, 2))
        ]
    )
    loss_side = rows.get_texts("loss_side")
    loss_side[loss_side == ""] = "hv"
    rows.require(np.isin(loss_side, WINDINGS), "loss_side", "hv, mv or lv")
    factor, is_at_star_point = _get_tap_factors(rows, "tap"), rows.get_flags("tap_at_star_point", False)
    for index, side in enumerate(WINDINGS):
        tap = np.where(rows.get_texts("tap_side") == side, factor, 1)
        terminal_kv = rows.get_positive_numbers(f"vn_{side}_kv") * np.where(is_at_star_point, 1, tap)
        star_kv = rows.get_positive_numbers("vn_hv_kv") / np.where(is_at_star_point, tap, 1)
        impedance = avoid_zero_impedance(impedances[index], impedances)
        _add_t_models(
            builder,
            windings[index],
            [star_kv, terminal_kv] if index else [terminal_kv, star_kv],
            (impedance / 2, impedance / 2),
            _get_magnetizing_admittance(rows, rating[index]) * (loss_side == side),
            rows.get_numbers(f"shift_{side}_degree", 0),
            rating[index],
        )


def _add_t_models(
    builder: GridBuilder,
    terminals: Terminals,
    voltage_kv: Sequence[NDArray[Any]],
    leakage: Sequence[NDArray[Any]],
    magnetizing: ComplexArray,
    shift_deg: FloatArray,
    rating_mva: FloatArray,
) -> None:
    """Add the pi equivalents of T models, given per unit on 1 MVA and the windings' tapped voltages."""
    from_kv, to_kv = (builder.buses.base_kv[bus] for bus in terminals.ends)
    turns, scale = voltage_kv[0] / voltage_kv[1], np.abs(voltage_kv[1] / to_kv) ** 2
    impedance = leakage[0] + leakage[1] + leakage[0] * leakage[1] * magnetizing
    shunt_per_leakage = magnetizing / np.where(impedance == 0, 1, impedance) / scale
    builder.add_branches(
        BranchKind.TRANSFORMER,
        terminals.id,
        terminals.names,
        terminals.ends,
        terminals.is_closed,
        impedance=impedance * scale,
        shunts=(leakage[1] * shunt_per_leakage, leakage[0] * shunt_per_leakage),
        ratio=np.abs(turns) * to_kv / from_kv,
        shift_deg=shift_deg + np.angle(turns, deg=True),
        rating_mva=rating_mva,
    )


def _get_impedance(rows: Records, magnitude_field: str, resistance_field: str) -> ComplexArray:
    magnitude, resistance = rows.get_numbers(magnitude_field), rows.get_numbers(resistance_field)
    rows.require(np.abs(resistance) <= np.abs(magnitude), resistance_field, f"at most {magnitude_field}")
    return complete_complex(magnitude, resistance) / 100


def _get_magnetizing_admittance(rows: Records, rating_mva: FloatArray) -> ComplexArray:
    return complete_complex(
        -np.abs(rows.get_numbers("i0_percent")) / 100 * rating_mva, rows.get_numbers("pfe_kw") / 1e3
    )


def _get_tap_factors(rows: Records, prefix: str) -> ComplexArray:
    """Return the complex factor by which the tap changer multiplies its winding's voltage."""
    steps = np.nan_to_num(rows.get_numbers(f"{prefix}_pos", np.nan) - rows.get_numbers(f"{prefix}_neutral", np.nan))
    step = rows.get_numbers(f"{prefix}_step_percent", 0) / 100
    step_rad = np.deg2rad(rows.get_numbers(f"{prefix}_step_degree", 0))
    if f"{prefix}_changer_type" in rows.columns:
        changer_type = rows.get_texts(f"{prefix}_changer_type")
        is_ideal, is_ratio = changer_type == "Ideal", np.isin(changer_type, ("Ratio", "Symmetrical"))
    else:  # Before pandapower 3.0.
        is_ideal = rows.get_flags(f"{prefix}_phase_shifter", False)
        is_ratio = ~is_ideal
    ideal_rad = np.where(step_rad != 0, steps * step_rad, 2 * np.arcsin(np.clip(steps * step / 2, -1, 1)))
    factor = np.select([is_ideal, is_ratio], [np.exp(1j * ideal_rad), 1 + steps * step * np.exp(1j * step_rad)], 1)
    if prefix == "tap":
        tabulated = rows.get_numbers("voltage_ratio", 1) * np.exp(1j * np.deg2rad(rows.get_numbers("angle_deg", 0)))
        factor = np.where(rows.get_flags("tap_dependency_table", False), tabulated, factor)
    return np.asarray(factor)


def _apply_characteristics(rows: Records, characteristics: Records) -> Records:
    rows.require(
        ~rows.get_flags("tap_dependent_impedance", False), "tap_dependent_impedance", "false; splines are not supported"
    )
    return merge_characteristics(rows, characteristics, "tap_dependency_table", "tap_pos")


def merge_characteristics(rows: Records, characteristics: Records, flag_field: str, step_field: str) -> Records:
    """Where `flag_field` is set, overwrite fields with those of the characteristic's row for the present step."""
    selected = np.flatnonzero(rows.get_flags(flag_field, False))
    if len(selected) == 0:
        return rows
    users = rows.select(selected)
    keys = characteristics.get_numbers("id_characteristic") + 1j * characteristics.get_numbers("step")
    source, is_found = find_rows(
        keys, users.get_numbers("id_characteristic_table") + 1j * users.get_numbers(step_field)
    )
    users.require(is_found, step_field, f"a step in {characteristics.name}")
    columns = dict(rows.columns)
    for field, values in characteristics.columns.items():
        columns[field] = rows.get_objects(field).copy()
        columns[field][selected] = values[source]
    return replace(rows, columns=columns)
