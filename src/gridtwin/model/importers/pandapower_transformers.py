"""pandapower's two- and three-winding transformers as pi-model branches."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import BoolArray, ComplexArray, FloatArray, IndexArray, Int64Array
from gridtwin.model.grid import BranchKind
from gridtwin.model.importers.builder import (
    GridBuilder,
    avoid_zero_impedance,
    complete_complex,
    convert_to_star,
    list_positions,
)
from gridtwin.model.importers.pandapower_characteristics import (
    apply_splines,
    find_characteristic_rows,
    merge_characteristics,
)
from gridtwin.model.importers.pandapower_network import WINDINGS, Network, Options
from gridtwin.model.importers.records import Records


@dataclass(frozen=True)
class Terminals:
    """The identity and the connection of some branches."""

    id: Int64Array
    names: Sequence[str]
    ends: Sequence[IndexArray]
    is_closed: Sequence[BoolArray]

    def select(self, rows: IndexArray) -> "Terminals":
        ends, is_closed = [bus[rows] for bus in self.ends], [flags[rows] for flags in self.is_closed]
        return Terminals(self.id[rows], [self.names[row] for row in rows], ends, is_closed)


def add_transformers(builder: GridBuilder, network: Network, name: str, windings: Sequence[Terminals]) -> None:
    """Add the table `name`, trafo or trafo3w, which has one or three `windings`."""
    table, characteristics = network[name], network["trafo_characteristic_table"]
    # From format 3 on, a tap changer without a type has no effect. Earlier files have no column for the type.
    for prefix in ("tap", "tap2") if (network.format_version or (2, 0)) >= (3, 0) else ():
        if not {f"{prefix}_changer_type", f"{prefix}_phase_shifter"} & {*table.columns}:
            table = table.with_numbers(f"{prefix}_changer_type", np.full(len(table), None))
    initial = table.get_numbers("tap_pos", np.nan)
    owner, position = list_positions(
        table.get_numbers("tap_min", np.nan), table.get_numbers("tap_max", np.nan), initial
    )
    tapped = table.select(owner).with_numbers("tap_pos", position)
    is_defined = find_characteristic_rows(tapped, characteristics, "tap_dependency_table", "tap_pos")[1]

    def add_branches(index: IndexArray, tap_position: FloatArray) -> None:
        rows = table.select(index).with_numbers("tap_pos", tap_position)
        rows = merge_characteristics(apply_splines(rows, network), characteristics, "tap_dependency_table", "tap_pos")
        add = _add_two_windings if name == "trafo" else _add_three_windings
        add(builder, rows, network.options, [winding.select(index) for winding in windings])

    builder.add_transformers(add_branches, initial, owner[is_defined], position[is_defined])
    if name == "trafo3w" and network.options.trafo3w_losses == "star":
        star = windings[0].ends[1]
        scale = (builder.buses.base_kv[star] / table.get_positive_numbers("vn_hv_kv")) ** 2
        admittance = _get_magnetizing_admittance(table, table.get_positive_numbers("sn_hv_mva")) * scale
        builder.add_shunts(star, table.get_flags("in_service", True), admittance)


def _add_two_windings(builder: GridBuilder, rows: Records, options: Options, windings: Sequence[Terminals]) -> None:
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
    _add_windings(
        builder,
        options,
        windings[0],
        voltage_kv,
        (from_impedance, impedance - from_impedance),
        _get_magnetizing_admittance(rows, rating) * parallel,
        rows.get_numbers("shift_degree", 0),
        rating * parallel * rows.get_numbers("df", 1),
        [rows.get_positive_numbers(f"vn_{side}_kv") for side in ("hv", "lv")],
    )


def _add_three_windings(builder: GridBuilder, rows: Records, options: Options, windings: Sequence[Terminals]) -> None:
    """Add the branches from the high-voltage bus to the star point, and from there to the other two buses."""
    rating = [rows.get_positive_numbers(f"sn_{side}_mva") for side in WINDINGS]
    # The suffixes hv, lv and mv name the winding pairs hv-mv, hv-lv and mv-lv.
    impedances = convert_to_star(
        [
            _get_impedance(rows, f"vk_{suffix}_percent", f"vkr_{suffix}_percent") / np.minimum(rating[a], rating[b])
            for suffix, a, b in (("hv", 0, 1), ("lv", 0, 2), ("mv", 1, 2))
        ]
    )
    loss_side = rows.get_texts("loss_side")
    if "loss_side" not in rows.columns:
        loss_side[:] = options.trafo3w_losses
    # pandapower puts losses at the star point only for the option trafo3w_losses; the column's "star" omits them.
    rows.require(np.isin(loss_side, (*WINDINGS, "star", "")), "loss_side", "hv, mv, lv or star")
    factor, is_at_star_point = _get_tap_factors(rows, "tap"), rows.get_flags("tap_at_star_point", False)
    for index, side in enumerate(WINDINGS):
        tap = np.where(rows.get_texts("tap_side") == side, factor, 1)
        rated_kv, no_limit = rows.get_positive_numbers(f"vn_{side}_kv"), np.zeros(len(rows))
        terminal_kv = rated_kv * np.where(is_at_star_point, 1, tap)
        star_kv = rows.get_positive_numbers("vn_hv_kv") / np.where(is_at_star_point, tap, 1)
        impedance = avoid_zero_impedance(impedances[index], impedances)
        _add_windings(
            builder,
            options,
            windings[index],
            [star_kv, terminal_kv] if index else [terminal_kv, star_kv],
            (impedance / 2, impedance / 2),
            _get_magnetizing_admittance(rows, rating[index]) * (loss_side == side),
            rows.get_numbers(f"shift_{side}_degree", 0),
            rating[index],
            [no_limit, rated_kv] if index else [rated_kv, no_limit],
        )


def _add_windings(
    builder: GridBuilder,
    options: Options,
    terminals: Terminals,
    voltage_kv: Sequence[NDArray[Any]],
    leakage: Sequence[NDArray[Any]],
    magnetizing: ComplexArray,
    shift_deg: FloatArray,
    rating_mva: FloatArray,
    rated_kv: Sequence[FloatArray],
) -> None:
    """Add pi models or the pi equivalents of T models, given per unit on 1 MVA and the windings' tapped voltages.

    An end's rated current carries `rating_mva` at its `rated_kv`, which is 0 at a star point.
    """
    from_kv, to_kv = (builder.buses.base_kv[bus] for bus in terminals.ends)
    turns, scale = voltage_kv[0] / voltage_kv[1], np.abs(voltage_kv[1] / to_kv) ** 2
    impedance = leakage[0] + leakage[1] + leakage[0] * leakage[1] * magnetizing
    shunt_per_leakage = magnetizing / np.where(impedance == 0, 1, impedance) / scale
    shunts = (leakage[1] * shunt_per_leakage, leakage[0] * shunt_per_leakage)
    if options.trafo_model == "pi":
        impedance, shunts = leakage[0] + leakage[1], (magnetizing / scale / 2, magnetizing / scale / 2)
    is_current = options.trafo_loading == "current"
    builder.add_branches(
        BranchKind.TRANSFORMER,
        terminals.id,
        terminals.names,
        terminals.ends,
        terminals.is_closed,
        impedance=impedance * scale,
        shunts=shunts,
        ratio=np.abs(turns) * to_kv / from_kv,
        shift_deg=shift_deg * options.calculate_voltage_angles + np.angle(turns, deg=True),
        rating_mva=rating_mva,
        rating_voltage_pu=(rated_kv[0] / from_kv, rated_kv[1] / to_kv) if is_current else (np.nan, np.nan),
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
        is_understood = is_ideal | is_ratio | np.isin(changer_type, ("", "None", "nan", "Tabular"))
        rows.require(is_understood, f"{prefix}_changer_type", "Ratio, Symmetrical, Ideal, Tabular or none")
    else:  # Before pandapower 3.0.
        is_ideal = rows.get_flags(f"{prefix}_phase_shifter", False)
        is_ratio = ~is_ideal
    ideal_rad = np.where(step_rad != 0, steps * step_rad, 2 * np.arcsin(np.clip(steps * step / 2, -1, 1)))
    factor = np.select([is_ideal, is_ratio], [np.exp(1j * ideal_rad), 1 + steps * step * np.exp(1j * step_rad)], 1)
    if prefix == "tap":
        tabulated = rows.get_numbers("voltage_ratio", 1) * np.exp(1j * np.deg2rad(rows.get_numbers("angle_deg", 0)))
        factor = np.where(rows.get_flags("tap_dependency_table", False), tabulated, factor)
    return np.asarray(factor)
