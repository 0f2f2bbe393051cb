"""The lines, transformers and switches of a pypowsybl network, whose impedances are in ohms."""

from collections.abc import Sequence

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, ComplexArray, FloatArray, IndexArray, TextArray
from gridtwin.model.grid import BranchKind, SwitchKind
from gridtwin.model.importers.builder import GridBuilder, avoid_zero_impedance
from gridtwin.model.importers.powsybl.identifiers import derive_ids
from gridtwin.model.importers.powsybl.nodes import Nodes, get_names
from gridtwin.model.powsybl_tables.process import Table, Tables
from gridtwin.model.settings import MAX_POSITION_COUNT
from gridtwin.model.tables import find_rows, join_text

MIN_IMPEDANCE_PU = 1e-8
"""On 1 MVA, for a branch that has none but cannot be a coupler."""
SIDE_NAMES = (b"ONE", b"TWO", b"THREE")


class BranchConverter:
    def __init__(self, tables: Tables, nodes: Nodes) -> None:
        """Adds the star points and boundary points to `nodes`."""
        self._tables, self._nodes = tables, nodes
        table = tables["3_windings_transformers"]
        level = nodes.level[nodes.get_buses("3_windings_transformers", "1")]
        names = join_text(get_names(table), b" star point")
        self._stars = nodes.add_buses(join_text(table["id"], b"/star"), names, level, table["rated_u0"])
        table = tables["boundary_lines"]
        ids = join_text(np.where(table["tie_line_id"] == b"", table["id"], table["tie_line_id"]), b"/boundary")
        ids, first, inverse = np.unique(ids, return_index=True, return_inverse=True)
        level, names = nodes.level[nodes.get_buses("boundary_lines")], join_text(get_names(table), b" boundary")
        self.boundary_buses: IndexArray = nodes.add_buses(ids, names[first], level[first])[inverse]
        self.inner_points: IndexArray = np.r_[self._stars, self.boundary_buses[table["tie_line_id"] != b""]]
        windings = [join_text(tables["3_windings_transformers"]["id"], b"/", number) for number in (b"1", b"2", b"3")]
        parts = [tables[name]["id"] for name in ("lines", "boundary_lines", "2_windings_transformers")]
        parts += [*windings, tables["switches"]["id"]]
        self.source_id: TextArray = np.concatenate(parts)
        self._ids = iter(np.split(derive_ids(self.source_id), np.cumsum([*map(len, parts[:-1])])))
        self.switch_kind: ByteArray = np.zeros(len(self.source_id), np.uint8)
        self.end_switch_kind: ByteArray = np.zeros(len(self.source_id), np.uint8)
        """Of the lines that stand for a RAW file's system switching devices."""
        for kind in SwitchKind:
            self.end_switch_kind[np.flatnonzero(tables["lines"].get("kind", b"") == kind.name.encode())] = kind
            self.switch_kind[len(self.source_id) - len(parts[-1]) :][
                tables["switches"]["kind"] == kind.name.encode()
            ] = kind

    def add_branches(self, builder: GridBuilder) -> None:
        """In the order of `source_id`."""
        tables, nodes = self._tables, self._nodes
        table = tables["lines"]
        ends = [nodes.get_buses("lines", side) for side in "12"]
        is_closed = [nodes.is_connected("lines", side) for side in "12"]
        self._add_lines(builder, table, ends, is_closed, table["g1"] + 1j * table["b1"], table["g2"] + 1j * table["b2"])
        table, ends = tables["boundary_lines"], [nodes.get_buses("boundary_lines"), self.boundary_buses]
        is_closed = [nodes.is_connected("boundary_lines"), np.ones(len(table["id"]), np.bool_)]
        self._add_lines(builder, table, ends, is_closed, table["g"] + 1j * table["b"], 0j * table["g"])
        self._add_windings(builder, "2_windings_transformers", "")
        for number in "123":
            self._add_windings(builder, "3_windings_transformers", number)
        table, ends = tables["switches"], [nodes.get_buses("switches", side) for side in "12"]
        is_closed = [~table["open"].astype(np.bool_)] * 2
        builder.add_branches(BranchKind.COUPLER, next(self._ids), get_names(table), ends, is_closed)

    def _find_limits(self, ids: TextArray, side: bytes, kind: bytes) -> FloatArray:
        """Return each element's permanent limit and its limit after a contingency, or NaN, as two rows.

        In one set, the latter is the temporary limit that may last longest. Of several sets, the lowest applies.
        """
        table, limits = self._tables["operational_limits"], np.full((len(ids) + 1, 2), np.nan)
        is_selected = (table["type"] == kind) & (table["value"] > 0) & (table["value"] < 1e12)
        is_selected &= np.isin(table["side"], (side, b"NONE" if side == b"ONE" else side))
        rows, is_found = find_rows(ids, table["element_id"][is_selected])
        names, name_index = np.unique(table["group_name"][is_selected], return_inverse=True)
        keys = np.where(is_found, rows, len(ids)).astype(np.int64) * len(names) + name_index
        sets, set_index = np.unique(keys, return_inverse=True)
        is_temporary, set_limits = table["acceptable_duration"][is_selected] != -1, np.full((2, len(sets)), np.nan)
        np.fmin.at(set_limits, (is_temporary.astype(np.intp), set_index), table["value"][is_selected])
        permanent = np.where(np.isnan(set_limits[0]), set_limits[1], set_limits[0])
        np.fmin.at(limits, sets // max(len(names), 1), np.column_stack([permanent, np.fmax(*set_limits)]))
        return limits[:-1].T

    def _find_ratings(
        self, ids: TextArray, sides: Sequence[bytes], ends: Sequence[IndexArray]
    ) -> tuple[FloatArray, FloatArray]:
        """Return the permanent and temporary ratings, and `rating_voltage_pu` of both ends.

        The lowest limit at nominal voltage applies. A limit of the active power counts for the apparent power.
        """
        current_mva = np.array(
            [
                3**0.5 * self._nodes.base_kv[bus] * self._find_limits(ids, side, b"CURRENT") / 1e3
                for side, bus in zip(sides, ends, strict=True)
            ]
        )
        kinds = (b"APPARENT_POWER", b"ACTIVE_POWER")
        power_mva = np.fmin.reduce([self._find_limits(ids, side, kind) for side in sides for kind in kinds])
        ratings_mva = np.fmin(np.fmin(*current_mva), power_mva)
        is_current = np.fmin(*current_mva)[0] == ratings_mva[0]
        return ratings_mva, np.where(is_current, np.nan_to_num(ratings_mva[0] / current_mva[:, 0]), np.nan)

    def _add_lines(
        self,
        builder: GridBuilder,
        table: Table,
        ends: Sequence[IndexArray],
        is_closed: Sequence[BoolArray],
        *shunts: ComplexArray,
    ) -> None:
        from_kv, to_kv = (self._nodes.base_kv[bus] for bus in ends)
        impedance = (table["r"] + 1j * table["x"]) / to_kv**2
        is_coupler = (shunts[0] == 0) & (shunts[1] == 0) & (from_kv == to_kv)
        ratings_mva, voltage_pu = self._find_ratings(table["id"], SIDE_NAMES[:2], ends)
        builder.add_branches(
            BranchKind.LINE,
            next(self._ids),
            get_names(table),
            ends,
            is_closed,
            impedance=np.where((impedance == 0) & ~is_coupler, 1j * MIN_IMPEDANCE_PU, impedance),
            shunts=(shunts[0] * to_kv**2, shunts[1] * to_kv**2),
            ratio=to_kv / from_kv,
            rating_mva=ratings_mva[0],
            temporary_rating_mva=ratings_mva[1],
            rating_voltage_pu=(voltage_pu[0], voltage_pu[1]),
        )

    def _list_steps(self, ids: TextArray, side: bytes) -> tuple[FloatArray, IndexArray, Table]:
        """Return each winding's tap position, and the winding and columns of each step. A phase shifter prevails."""
        initial, owners, parts = np.zeros(len(ids)), [], []
        has_table = np.zeros(len(ids), np.bool_)
        for kind in ("phase", "ratio"):
            changers, steps = self._tables[f"{kind}_tap_changers"], self._tables[f"{kind}_tap_changer_steps"]
            owner, is_found = find_rows(ids, steps["id"])
            rows = np.flatnonzero(is_found & (steps["side"] == side))
            is_new = ~has_table & (np.bincount(owner[rows], minlength=len(ids)) <= MAX_POSITION_COUNT)
            rows = rows[is_new[owner[rows]]]
            rows = rows[np.lexsort((steps["position"][rows], owner[rows]))]  # pypowsybl lists them in hash order.
            changer, _ = find_rows(changers["id"][changers["side"] == side], steps["id"][rows])
            initial[owner[rows]], has_table[owner[rows]] = changers["tap"][changers["side"] == side][changer], True
            owners.append(owner[rows])
            parts.append(
                {name: steps.get(name, 0 * steps["rho"])[rows] for name in ("position", "rho", "alpha", *"rxgb")}
                | {"impedance_factor": steps.get("impedance_factor", np.ones(len(owner)))[rows]}
            )
        return (
            initial,
            np.concatenate(owners),
            {name: np.concatenate([part[name] for part in parts]) for name in parts[0]},
        )

    def _add_windings(self, builder: GridBuilder, name: str, number: str) -> None:
        """A winding is an ideal transformer at its terminal, then its shunt, then its impedance. `number` may be ""."""
        table, nodes, branch_ids = self._tables[name], self._nodes, next(self._ids)
        side = SIDE_NAMES[int(number) - 1] if number else b""
        ends = [nodes.get_buses(name, number or "1"), self._stars if number else nodes.get_buses(name, "2")]
        is_closed = [nodes.is_connected(name, number or "1"), nodes.is_connected(name, number or "2") | bool(number)]
        ratings_mva, voltage_pu = self._find_ratings(table["id"], (side, b"STAR") if number else SIDE_NAMES[:2], ends)
        names = join_text(get_names(table), f" winding {number}".encode() if number else b"")
        initial, owner, steps = self._list_steps(table["id"], side)
        present = np.zeros(len(initial), np.int64)
        present[owner[steps["position"] == initial[owner]]] = np.flatnonzero(steps["position"] == initial[owner])

        def add_rows(rows: IndexArray, _: FloatArray) -> None:
            values = {key: table[f"{key}{number}_at_current_tap"][rows] for key in "rxgb"}
            rho, alpha = table[f"rho{number}"][rows], table[f"alpha{number}"][rows]
            factor = table.get(f"impedance_factor{number}", np.ones(len(initial)))[rows]
            if rows is owner:
                factor = steps["impedance_factor"]
                values = {
                    key: item * (100 + steps[key]) / (100 + steps[key][present[rows]]) for key, item in values.items()
                }
                rho, alpha = (
                    rho * steps["rho"] / steps["rho"][present[rows]],
                    alpha + steps["alpha"] - steps["alpha"][present[rows]],
                )
            from_kv, to_kv = (nodes.base_kv[bus[rows]] for bus in ends)
            impedance = (values["r"] + 1j * values["x"]) * factor / to_kv**2
            if number:
                windings = [np.hypot(*(table[f"{key}{n}_at_current_tap"][rows] for key in "rx")) for n in "123"]
                impedance = avoid_zero_impedance(impedance, [winding / to_kv**2 for winding in windings])
            builder.add_branches(
                BranchKind.TRANSFORMER,
                branch_ids[rows],
                names[rows],
                [bus[rows] for bus in ends],
                [item[rows] for item in is_closed],
                impedance=np.where(impedance == 0, 1j * MIN_IMPEDANCE_PU, impedance),
                shunts=((values["g"] + 1j * values["b"]) * to_kv**2, 0),
                ratio=to_kv / (rho * from_kv),
                shift_deg=0.0 - alpha,
                rating_mva=ratings_mva[0, rows],
                temporary_rating_mva=ratings_mva[1, rows],
                rating_voltage_pu=(voltage_pu[0, rows], voltage_pu[1, rows]),
            )

        builder.add_transformers(add_rows, initial, owner, steps["position"].astype(np.int64))
