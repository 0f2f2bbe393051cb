"""Validates the records of a PSS/E case, and rewrites them as the subset of RAWX that pypowsybl converts whole."""

import json
import math
from collections import Counter
from typing import Any

import numpy as np

from gridtwin.model.graph import find_components
from gridtwin.model.powsybl_tables.raw_records import Record, Records

SWING_BUS, ISOLATED_BUS = 3, 4
DEFAULT_POWER_FACTOR = 0.9
"""Of an induction machine without an equivalent circuit."""
ESCAPES = str.maketrans('\\"\t', "\ue000\ue001\ue002")
"""pypowsybl does not decode JSON's escape sequences, so these characters pass through it as private-use ones."""
_EQUIPMENT = {
    "load": ("L", "loadid", "stat", ("ibus",)),
    "fixshunt": ("F", "shntid", "stat", ("ibus",)),
    "swshunt": ("S", "shntid", "stat", ("ibus",)),
    "generator": ("M", "machid", "stat", ("ibus",)),
    "indmach": ("I", "imid", "stat", ("ibus",)),
    "acline": ("B", "ckt", "stat", ("ibus", "jbus")),
    "sysswd": ("B", "ckt", "stat", ("ibus", "jbus")),
    "transformer": ("2", "ckt", "stat", ("ibus", "jbus", "kbus")),
    "twotermdc": ("D", "name", "mdc", ("ipr", "ipi")),
    "vscdc": ("V", "name", "mdc", ("ibus1", "ibus2")),
    "facts": ("A", "name", "mode", ("ibus",)),
}
"""The type in terminal records, and the fields with the ID, the status and the buses."""
_OPEN_WINDINGS = {2: 1, 3: 2, 4: 0}
"""By a three-winding transformer's STAT."""
_WRITTEN_SECTIONS = (
    "bus load fixshunt generator acline transformer twotermdc vscdc facts swshunt sub subnode subswd subterm"
)
_WITHHELD_FIELDS = ("is_in_service", "stype", "ireg", "fcreg", "vsreg1", "vsreg2", "tab1", "tab2", "tab3")
"""`raw_corrections` applies them."""


def _escape_text(value: Any) -> Any:
    return value.translate(ESCAPES) if isinstance(value, str) else value


def list_buses(record: Record) -> list[int]:
    return [record[name] for name in _EQUIPMENT[record.section][3] if name != "kbus" or record[name]]


class RawCase:
    """Each record of equipment gets `is_in_service`, with an item for each of its buses."""

    def __init__(self, records: Records) -> None:
        self.records, self.header = records, records["caseid"][0]
        self.notes: list[str] = []
        self.buses: dict[int, Record] = {}
        for bus in records["bus"]:
            if self.buses.setdefault(bus["ibus"], bus) is not bus:
                raise bus.create_error("the bus is defined more than once")
        self._refuse_unsupported_devices()
        for record in records["acline"] + records["sysswd"]:
            record["jbus"] = abs(record["jbus"])  # The sign marks the metered end.
        for record in records["swshunt"]:
            record.setdefault("shntid", "1")
        records["fixshunt"] = [record for record in records["fixshunt"] if record["gl"] or record["bl"]]
        self._rename_repeated_circuits()
        self._resolve_statuses()
        for record in records["acline"]:
            names = [self.buses[bus]["name"].strip() for bus in list_buses(record)]
            record.setdefault("name", "_".join([*names, record["ckt"]]))
        for record in records["transformer"]:
            self._complete_transformer(record)
        for record in records["generator"]:
            self._resolve_reactive_limits(record)
        self._convert_induction_machines()
        for record in records.pop("sysswd", []):
            record.update(dict.fromkeys(("rpu", "bpu", "gi", "bi", "gj", "bj"), 0))
            records["acline"].append(record)

    def _refuse_unsupported_devices(self) -> None:
        records = self.records
        series_devices = [record for record in records["facts"] if record["jbus"]]
        for devices, field in ((records["ntermdc"], "mdc"), (records["gne"], "stat"), (series_devices, "mode")):
            for record in devices:
                if record[field]:
                    raise record.create_error(
                        f"{field.upper()}={record[field]}; expected 0, because multi-terminal DC lines, GNE devices "
                        "and series FACTS devices are unsupported"
                    )
        records["facts"] = [record for record in records["facts"] if not record["jbus"]]

    def _rename_repeated_circuits(self) -> None:
        """Exporters give parallel circuits one ID. The last keeps it. In a substation, terminals need unique IDs."""
        substation_buses = {node["ibus"] for node in self.records["subnode"]}
        counts: Counter[tuple[Any, ...]] = Counter()
        notes = []
        for section in ("vscdc", "twotermdc", "transformer", "sysswd", "acline"):
            kind, id_field, *_ = _EQUIPMENT[section]
            for record in reversed(self.records[section]):
                buses, original = list_buses(record), record[id_field]
                counts[identity := (kind, original.strip(), *sorted(buses * (id_field != "name")))] += 1
                if counts[identity] > 1 and substation_buses.isdisjoint(buses):
                    record[id_field] = f"{original.strip()}#{counts[identity]}"
                    problem = f"its ID {original!r} is repeated; it is a further circuit, {record[id_field]!r}"
                    notes.append(str(record.create_error(problem)))
        self.notes += reversed(notes)

    def _classify_terminals(self) -> dict[tuple[Any, ...], tuple[Record, bool, bool]]:
        """Return each terminal, whether its node is in service, and whether switches separate it from all others."""
        records = self.records
        rows = {(node["isub"], node["inode"]): row for row, node in enumerate(records["subnode"])}

        def find_node(record: Record, field: str = "inode") -> int:
            if (record["isub"], record[field]) not in rows:
                raise record.create_error(f"{field.upper()}={record[field]}; expected a node of its substation")
            return rows[record["isub"], record[field]]

        closed = []
        for switch in records["subswd"]:
            ends = find_node(switch), find_node(switch, "jnode")
            switch["stat"] = int(switch["stat"] != 0 and all(records["subnode"][end]["stat"] for end in ends))
            closed += [ends] * switch["stat"]
        nodes = [find_node(terminal) for terminal in records["subterm"]]
        component = find_components(len(rows), *np.array(closed, np.int32).reshape(-1, 2).T)[1] if rows else nodes
        counts = Counter(component[node] for node in nodes)
        terminals = {}
        for record, node in zip(records["subterm"], nodes, strict=True):
            others = sorted(filter(None, (record["jbus"], record["kbus"])))
            key = record["type"].strip(), record["eqid"].strip(), record["ibus"], *others
            terminals[key] = record, records["subnode"][node]["stat"] != 0, counts[component[node]] == 1
        return terminals

    def _resolve_statuses(self) -> None:
        """A status that open switches explain is left to them, so that the equipment returns when they close."""
        terminals = self._classify_terminals()
        substation_buses = {node["ibus"] for node in self.records["subnode"]}
        identities: dict[tuple[Any, ...], Record] = {}
        for section, (kind, id_field, status_field, _) in _EQUIPMENT.items():
            for record in self.records[section]:
                buses, status = list_buses(record), record[status_field]
                if undefined := [bus for bus in buses if bus not in self.buses]:
                    raise record.create_error(f"bus {undefined[0]} is not defined")
                identity = kind, record[id_field].strip(), *sorted(buses * (id_field != "name"))
                if (first := identities.setdefault(identity, record)) is not record:
                    raise record.create_error(f"its ID {record[id_field]!r} repeats that of {first.location}")
                if section == "vscdc" and 0 in (record["type1"], record["type2"]):
                    status = 0
                states = []
                for index, bus in enumerate(buses):
                    others = sorted(buses[:index] + buses[index + 1 :]) if kind in "B2" else []
                    key = "3" if len(buses) == 3 else kind, record[id_field].strip(), bus, *others
                    terminal, is_node_on, is_separated = terminals.get(key, (None, True, False))
                    if terminal is not None:
                        terminal.update(type=key[0], eqid=record[id_field])  # pypowsybl compares the padding too.
                    elif bus in substation_buses:
                        raise record.create_error(f"the substation of bus {bus} has no terminal record for it")
                    # A load stays at an isolated bus, where it has no supply.
                    is_bus_on = self.buses[bus]["ide"] != ISOLATED_BUS or kind in "LFSI"
                    is_open = len(buses) == 3 and _OPEN_WINDINGS.get(status) == index
                    states.append((is_node_on and is_bus_on and not is_open, is_separated))
                is_on, separations = zip(*states, strict=True)
                if len(buses) == 3:
                    is_all_on = status != 0 or sum(separations) >= 2
                    record["is_in_service"] = [is_separated or (is_all_on and item) for item, is_separated in states]
                else:
                    is_source_on = kind in "MDVA" and not all(is_on)
                    is_kept = (status != 0 and all(is_on)) or (any(separations) and not is_source_on)
                    record["is_in_service"] = [is_kept] * len(buses)

    def _complete_transformer(self, record: Record) -> None:
        for name in ("sbase1_2", "sbase2_3", "sbase3_1"):
            record[name] = record[name] or self.header["sbase"]
        for number, bus in enumerate(list_buses(record), 1):
            default = self.buses[bus]["baskv"] if record["cw"] == 2 else 1
            record[f"windv{number}"] = record[f"windv{number}"] or default

    def _resolve_reactive_limits(self, record: Record) -> None:
        if record["wmod"] in (2, 3) and 0 < abs(record["wpf"]) <= 1:
            q_mvar = math.copysign(record["pg"] * math.tan(math.acos(abs(record["wpf"]))), record["pg"] * record["wpf"])
            record["qb"], record["qt"] = (-abs(q_mvar), abs(q_mvar)) if record["wmod"] == 2 else (q_mvar, q_mvar)
        if record["qb"] == record["qt"]:
            bus_type = self.buses[record["ibus"]]["ide"]
            if bus_type == SWING_BUS:
                record["qb"], record["qt"] = -9999, 9999
            elif bus_type == 2:
                record["qg"] = record["qt"]

    def _convert_induction_machines(self) -> None:
        machines = self.records.pop("indmach", [])
        for record in machines:
            power_mva = _compute_machine_power(record, self.header["sbase"], self.buses[record["ibus"]]["baskv"])
            if power_mva is None:
                power_mva = complex(record["pset"], abs(record["pset"]) * math.tan(math.acos(DEFAULT_POWER_FACTOR)))
                problem = f"PSET has no equivalent circuit; its schedule has the power factor {DEFAULT_POWER_FACTOR}"
                self.notes.append(str(record.create_error(problem)))
            load = Record("load", record.location)
            load.update({name: record[name] for name in ("ibus", "stat", "is_in_service")}, ip=0, iq=0, yp=0, yq=0)
            load.update(loadid=f"IM{record['imid'].strip()}", pl=power_mva.real, ql=power_mva.imag)
            self.records["load"].append(load)
        for terminal in self.records["subterm"]:
            if terminal["type"].strip() == "I":
                terminal.update(type="L", eqid=f"IM{terminal['eqid'].strip()}")

    def encode_rawx(self) -> str:
        # pypowsybl detects the quote character in the title.
        header = {"ic": 0, "sbase": self.header["sbase"], "rev": 35, "title1": "case"}
        network: dict[str, Any] = {"caseid": {"fields": [*header], "data": [*header.values()]}}
        for section in _WRITTEN_SECTIONS.split():
            if records := self.records[section]:
                names = [name for name in records[0] if name not in _WITHHELD_FIELDS]
                rows = [[_escape_text(record.get(name, "")) for name in names] for record in records]
                network[section] = {"fields": names, "data": rows}
        return json.dumps({"network": network}, ensure_ascii=False)


def _compute_machine_power(record: Record, base_mva: float, base_kv: float) -> complex | None:
    """Return what the double-cage circuit draws at the bus's base voltage, or None if it cannot deliver PSET."""
    cages = [(record[f"r{n}"], record[f"x{n}"]) for n in "12" if 0 < record[f"r{n}"] < 999]
    if not cages or record["xm"] <= 0:
        return None
    slip = math.copysign(1, record["pset"]) * np.geomspace(1e-8, 1, 4000)
    rotor = 1j * record["x3"] + 1 / sum(1 / (resistance / slip + 1j * reactance) for resistance, reactance in cages)
    gap = 1 / (1 / rotor + 1 / (1j * record["xm"]))
    voltage_pu = base_kv / record["ratekv"] if base_kv and record["ratekv"] else 1
    current, rating_mva = voltage_pu / (record["ra"] + 1j * record["xa"] + gap), record["mbase"] or base_mva
    power_mva = voltage_pu * current.conj() * rating_mva
    shaft_mw = abs(current) ** 2 * gap.real * (1 - slip) * rating_mva
    scheduled_mw = np.sign(slip) * (shaft_mw if record["pcode"] == 1 else power_mva.real)
    stable = slice(int(np.argmax(scheduled_mw)) + 1)
    if abs(record["pset"]) > scheduled_mw.max():
        return None
    return complex(np.interp(abs(record["pset"]), scheduled_mw[stable], power_mva[stable]))
