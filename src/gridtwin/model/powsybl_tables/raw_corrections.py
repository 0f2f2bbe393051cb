"""Adds to pypowsybl's tables what it drops or changes in a PSS/E case, and checks that every record has a row."""

import math
from collections import defaultdict
from itertools import accumulate, product
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridtwin.model.powsybl_tables.process import Table, Tables
from gridtwin.model.powsybl_tables.raw_case import ESCAPES, SWING_BUS, RawCase, list_buses
from gridtwin.model.powsybl_tables.raw_records import Record
from gridtwin.model.tables import encode_text

ZERO_IMPEDANCE_PU = 1e-4
"""PSS/E's default THRSHZ, up to which a switching device has no impedance."""
_SWITCH_KINDS = {1: "SWITCH", 2: "BREAKER", 3: "DISCONNECTOR"}
_SIDE_NAMES = ("ONE", "TWO", "THREE")


def correct_tables(case: RawCase, tables: Tables) -> None:
    for table in tables.values():
        for (name, column), (original, escape) in product(table.copy().items(), ESCAPES.items()):
            if column.dtype.kind == "S" and (escaped := chr(escape).encode()) in column.tobytes():
                table[name] = np.strings.replace(table[name], escaped, chr(original).encode())
    corrector = _Corrector(case, tables)
    corrector.set_voltage_limits()
    corrector.set_ratings()
    corrector.set_switching_devices()
    corrector.set_impedance_factors()
    corrector.set_shunt_steps()
    corrector.set_voltage_targets()
    corrector.set_dc_schedules()
    corrector.set_loads()


def _get_column(records: list[Record], name: str) -> NDArray[np.float64]:
    return np.array([record.get(name, 0) for record in records], np.float64)


def _create_table(names: str, text_count: int, rows: list[tuple[Any, ...]]) -> Table:
    """The first `text_count` columns are texts."""
    columns = [[row[index] for row in rows] for index in range(len(names.split()))]
    arrays = [*map(encode_text, columns[:text_count]), *(np.array(item, np.float64) for item in columns[text_count:])]
    return dict(zip(names.split(), arrays, strict=True))


def _list_shunt_steps(record: Record) -> list[float]:
    """Return the Mvar of each step in ascending order. Reactors and capacitors are never on together."""
    blocks: list[float] = []
    for number in range(1, 9):
        if record[f"n{number}"] == 0 or record[f"b{number}"] == 0:
            break
        blocks += [record[f"b{number}"]] * int(record[f"n{number}"]) * (record.get(f"s{number}", 1) != 0)
    if record["adjm"] == 1:
        blocks.sort(key=abs)
    reactors, capacitors = [size for size in blocks if size < 0], [size for size in blocks if size > 0]
    return sorted([*accumulate(reactors), 0.0, *accumulate(capacitors)])


class _Corrector:
    def __init__(self, case: RawCase, tables: Tables) -> None:
        self._case, self._tables, records = case, tables, case.records
        self._rows = {
            "loads": records["load"],
            "generators": records["generator"],
            "shunt_compensators": records["fixshunt"] + records["swshunt"],
            "static_var_compensators": records["facts"],
            "lines": records["acline"],
            "2_windings_transformers": [record for record in records["transformer"] if not record["kbus"]],
            "3_windings_transformers": [record for record in records["transformer"] if record["kbus"]],
            "lcc_converter_stations": [record for record in records["twotermdc"] for _ in range(2)],
            "vsc_converter_stations": [record for record in records["vscdc"] for _ in range(2)],
        }
        """The record of each row. pypowsybl keeps their order."""
        self._level_rows = {key: row for row, key in enumerate(tables["voltage_levels"]["id"].tolist())}
        self._levels: dict[int, int] = {}
        for name in self._rows:
            self._match_rows(name)
        for node in records["subnode"]:
            level = self._levels.get(node["ibus"])
            if level is not None and tables["voltage_levels"]["topology_kind"][level] != b"NODE_BREAKER":
                raise node.create_error(
                    f"pypowsybl discards the switches of substation {node['isub']}; expected each bus in one "
                    "substation, and switching devices only between nodes of the same bus"
                )

    def _match_rows(self, name: str) -> None:
        """Set `is_in_service` of each terminal, and note the voltage level of each bus."""
        table, records, is_converter = self._tables[name], self._rows[name], "converter" in name
        for row, record in enumerate(records):
            key = table["id"][row].decode() if row < len(table["id"]) else ""
            if not key or (record.section != "facts" and not is_converter and str(record["ibus"]) not in key):
                raise record.create_error("pypowsybl does not convert it")
        for index, side in enumerate(side for side in ("", *"123") if f"voltage_level{side}_id" in table):
            ends = [row % 2 if is_converter else index for row in range(len(records))]
            terminals = list(zip(records, ends, table[f"voltage_level{side}_id"].tolist(), strict=True))
            table[f"is_in_service{side}"] = np.array([item["is_in_service"][end] for item, end, _ in terminals], bool)
            self._levels |= {list_buses(item)[end]: self._level_rows[level] for item, end, level in terminals}

    def _get_base_kv(self, bus: int) -> float:
        return float(self._tables["voltage_levels"]["nominal_v"][self._levels[bus]])

    def set_voltage_limits(self) -> None:
        """A bus has its normal limits, and a voltage level, for its busbar sections, the narrowest of its buses."""
        levels = self._tables["voltage_levels"]
        buses, rows = [self._case.buses[number] for number in self._levels], np.array([*self._levels.values()], int)
        for name, field, select in (("low", "nvlo", np.fmax), ("high", "nvhi", np.fmin)):
            limit_pu, values = np.full(len(levels["id"]), np.nan), _get_column(buses, field)
            select.at(limit_pu, rows, np.where(values > 0, values, np.nan))
            levels[f"{name}_voltage_limit"] = limit_pu * levels["nominal_v"]
            if table := self._tables.get("configured_buses"):
                by_id = {f"B{number}".encode(): bus[field] for number, bus in self._case.buses.items()}
                table[f"{name}_voltage_pu"] = np.array([by_id.get(key, 0) for key in table["id"].tolist()], np.float64)

    def set_ratings(self) -> None:
        """The second rating, or else the third, applies after a contingency. The header says which are currents."""
        rows = []
        for name in ("lines", "2_windings_transformers", "3_windings_transformers"):
            is_current = self._case.header["nxfrat" if name == "lines" else "xfrrat"] > 0
            for key, record in zip(self._tables[name]["id"].tolist(), self._rows[name], strict=True):
                for index, bus in enumerate(list_buses(record)):
                    prefix = "" if name == "lines" else f"wdg{index + 1 if record['kbus'] else 1}"
                    scale = 1e3 / (3**0.5 * self._get_base_kv(bus)) if is_current else 1
                    normal, second, third = (record[f"{prefix}rate{number}"] * scale for number in "123")
                    texts = key.decode(), _SIDE_NAMES[index], "CURRENT" if is_current else "APPARENT_POWER", ""
                    rows += [(*texts, -1, normal), (*texts, 1, second or third)]
        names = "element_id side type group_name acceptable_duration value"
        self._tables["operational_limits"] = _create_table(names, 4, rows)

    def set_switching_devices(self) -> None:
        table, records = self._tables["lines"], self._rows["lines"]
        is_device = np.array([record.section == "sysswd" for record in records], bool)
        table["x"] = np.where(is_device & (np.abs(_get_column(records, "xpu")) <= ZERO_IMPEDANCE_PU), 0, table["x"])
        table["kind"] = encode_text(_SWITCH_KINDS.get(record.get("stype", 0), "") for record in records)

    def set_impedance_factors(self) -> None:
        """Add `impedance_factor` to each winding, at its present tap, and to each step of a tap changer."""
        points: defaultdict[int, list[Record]] = defaultdict(list)
        for point in self._case.records["impcor"]:
            points[point["itable"]] += [point] * bool(point["refact"] or point["imfact"])
        step_tables = [self._tables[f"{kind}_tap_changer_steps"] for kind in ("ratio", "phase")]
        for steps in step_tables:
            steps["impedance_factor"] = np.ones(len(steps["id"]), np.complex128)
        for name, side in (("2_windings_transformers", ""), *(("3_windings_transformers", side) for side in "123")):
            table, number = self._tables[name], int(side or 1)
            factors = table[f"impedance_factor{side}"] = np.ones(len(table["id"]), np.complex128)
            for row, record in enumerate(self._rows[name]):
                if not (key := record[f"tab{number}"]):
                    continue
                if not points[key] or (side and record.get("zcod")):
                    problem = "with ZCOD=0" if points[key] else "that the file defines"
                    raise record.create_error(f"TAB{number}={key}; expected an impedance correction table {problem}")
                curve = sorted(points[key], key=lambda point: point["tap"])
                taps, values = (
                    _get_column(curve, "tap"),
                    _get_column(curve, "refact") + 1j * _get_column(curve, "imfact"),
                )
                is_angle = taps[0] < 0.5 or taps[-1] > 1.5
                ratio = self._get_ratio(record, number)
                factors[row] = np.interp(record[f"ang{number}"] if is_angle else ratio, taps, values)
                for steps in step_tables:
                    side_name = _SIDE_NAMES[number - 1].encode() if side else b""
                    rows = np.flatnonzero((steps["id"] == table["id"][row]) & (steps["side"] == side_name))
                    # Without a phase tap changer, the angle is 0. `rho` of two windings includes the second ratio.
                    ratios = (1 if side else self._get_ratio(record, 2)) / steps["rho"][rows]
                    angles = -steps.get("alpha", 0 * steps["rho"])[rows]
                    steps["impedance_factor"][rows] = np.interp(angles if is_angle else ratios, taps, values)

    def _get_ratio(self, record: Record, number: int) -> float:
        """Return a winding's voltage per unit of its bus's base voltage."""
        base_kv = self._get_base_kv(list_buses(record)[number - 1])
        unit_kv = {2: 1, 3: record[f"nomv{number}"] or base_kv}.get(record["cw"], base_kv)
        return float(record[f"windv{number}"] * unit_kv / base_kv)

    def set_shunt_steps(self) -> None:
        """A BINIT that no step gives, as in continuous control, is an additional last step."""
        table, rows = self._tables["shunt_compensators"], []
        table["b"], table["section_count"] = table["b"].copy(), table["section_count"].copy()
        for row, record in enumerate(self._rows["shunt_compensators"]):
            if record.section == "swshunt":
                steps = [*_list_shunt_steps(record), record["binit"]]
                index = next(index for index, size in enumerate(steps) if abs(size - record["binit"]) < 0.006)
                siemens = [size / self._get_base_kv(record["ibus"]) ** 2 for size in steps]
                table["b"][row], table["section_count"][row] = siemens[index], index + 1
                rows += [(table["id"][row].decode(), 0, item) for item in siemens[: max(index + 1, len(steps) - 1)]]
        self._tables["non_linear_shunt_compensator_sections"] = _create_table("id g b", 1, rows)

    def set_voltage_targets(self) -> None:
        """A device that regulates another bus holds the stored voltage of its own."""

        def set_targets(name: str, controls: list[tuple[int, int, float]]) -> None:
            targets = [
                self._get_base_kv(bus) * (target_pu if regulated in (0, bus) else self._case.buses[bus]["vm"] or 1)
                for bus, regulated, target_pu in controls
            ]
            table = self._tables[name]
            table["target_v"], table["regulated_element_id"] = np.array(targets, np.float64), table["id"]

        units, devices = self._rows["generators"], self._rows["static_var_compensators"]
        types = np.array([self._case.buses[unit["ibus"]]["ide"] for unit in units])
        # A swing bus holds its own voltage whatever IREG is.
        regulated = _get_column(units, "ireg") * (types != SWING_BUS)
        set_targets("generators", [(unit["ibus"], bus, unit["vs"]) for unit, bus in zip(units, regulated, strict=True)])
        has_range = (_get_column(units, "qb") < _get_column(units, "qt")) & (_get_column(units, "vs") > 0)
        self._tables["generators"]["voltage_regulator_on"] = np.isin(types, (2, SWING_BUS)) & has_range
        set_targets("static_var_compensators", [(item["ibus"], item["fcreg"], item["vset"]) for item in devices])
        lines = self._case.records["vscdc"]
        controls = [(line[f"ibus{n}"], line[f"vsreg{n}"], line[f"acset{n}"]) for line in lines for n in "12"]
        set_targets("vsc_converter_stations", controls)

    def set_dc_schedules(self) -> None:
        """Add `injection_mva` to each converter."""
        records = self._case.records
        for name, section, compute in (
            ("lcc", "twotermdc", _compute_lcc_powers),
            ("vsc", "vscdc", _compute_vsc_powers),
        ):
            powers = [power for record in records[section] for power in compute(record)]
            self._tables[f"{name}_converter_stations"]["injection_mva"] = np.array(powers, np.complex128)

    def set_loads(self) -> None:
        """Each load gets a row for each of its parts, so that they keep their own dependence on the voltage."""
        table, records = self._tables["loads"], self._rows["loads"]
        parts = [("pl", "ql", 1, 1), ("ip", "iq", 1, 1), ("yp", "yq", 1, -1)]  # A negative YQ is inductive.
        powers = [a * _get_column(records, p) + 1j * b * _get_column(records, q) for p, q, a, b in parts]
        generation = _get_column(records, "dgenp") + 1j * _get_column(records, "dgenq")
        power = np.stack([*powers, -generation * (_get_column(records, "dgenm") == 1)], axis=1)
        rows, part = np.nonzero((power != 0) | (np.arange(4) == 0))
        self._tables["loads"] = {name: column[rows] for name, column in table.items()} | {
            "p0": power[rows, part].real,
            "q0": power[rows, part].imag,
            "voltage_exponent": part % 3,
        }


def _compute_lcc_powers(record: Record) -> list[complex]:
    """Return the injections of the rectifier and the inverter, at their lowest firing and extinction angles.

    VSCHD is the inverter's voltage plus the drop across RCOMP.
    """
    setpoint, scheduled_kv = record["setvl"], record["vschd"]
    resistances = {"r": record["rdc"] - record["rcomp"], "i": -record["rcomp"]}
    if record["mdc"] == 0 or setpoint == 0:
        return [0j, 0j]
    if scheduled_kv <= 0:
        raise record.create_error(f"VSCHD={scheduled_kv}; expected a positive voltage")
    if record["mdc"] == 2:
        current_ka = abs(setpoint) / 1e3
    else:  # A negative SETVL is the inverter's power.
        discriminant = scheduled_kv**2 + 4 * resistances["i" if setpoint < 0 else "r"] * abs(setpoint)
        current_ka = 2 * abs(setpoint) / (scheduled_kv + math.sqrt(discriminant)) if discriminant >= 0 else math.nan
    powers = []
    for end, sign in (("r", -1), ("i", 1)):
        if not (dc_kv := scheduled_kv + resistances[end] * current_ka) > 0:
            raise record.create_error(f"SETVL={setpoint}; expected one that VSCHD, RDC and RCOMP allow")
        drop_kv = record[f"nb{end}"] * 3 / math.pi * abs(record[f"xc{end}"]) * current_ka
        power_factor = math.cos(math.radians(record[f"anmn{end}"])) * dc_kv / (dc_kv + drop_kv)
        powers.append(dc_kv * current_ka * complex(sign, -math.tan(math.acos(power_factor))))
    return powers


def _compute_vsc_powers(record: Record) -> list[complex]:
    """Return both injections. The converter of TYPE 2 injects DCSET, and the other one also supplies the losses."""
    first, second = "21" if record["type2"] == 2 else "12"
    p_mw, dc_kv = record[f"dcset{first}"] * (record[f"type{first}"] == 2), record[f"dcset{second}"]
    current_ka = abs(p_mw / dc_kv) if dc_kv else 0
    losses_kw = [max(record[f"aloss{n}"] + 1e3 * current_ka * record[f"bloss{n}"], record[f"minloss{n}"]) for n in "12"]
    powers = {first: p_mw, second: -p_mw - sum(losses_kw) / 1e3 - record["rdc"] * current_ka**2}
    factors = {
        n: record[f"acset{n}"] if record[f"mode{n}"] == 2 and 0 < abs(record[f"acset{n}"]) < 1 else 1 for n in "12"
    }
    return [powers[n] * complex(1, math.sqrt(1 - factors[n] ** 2) / factors[n]) for n in "12"]
