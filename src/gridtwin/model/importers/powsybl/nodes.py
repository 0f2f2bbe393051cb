"""The buses of a pypowsybl network: its connectivity nodes, configured buses, star points and boundary points."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import BoolArray, FloatArray, IndexArray, Int64Array, TextArray
from gridtwin.model.graph import find_components
from gridtwin.model.powsybl_tables.process import Table, Tables
from gridtwin.model.tables import find_rows, join_text
from gridtwin.model.validation import require_rows

INJECTION_TABLES = (
    "generators",
    "loads",
    "batteries",
    "static_var_compensators",
    "lcc_converter_stations",
    "vsc_converter_stations",
    "shunt_compensators",
)
BRANCH_SIDES = {
    "lines": ("1", "2"),
    "2_windings_transformers": ("1", "2"),
    "3_windings_transformers": ("1", "2", "3"),
    "boundary_lines": ("",),
    "switches": ("1", "2"),
}


def get_names(table: Table) -> TextArray:
    return np.where(table["name"] == b"", table["id"], table["name"])


class Nodes:
    """A node has no identifier of its own. It takes that of its busbar, injection, or else branch end or switch end."""

    def __init__(self, tables: Tables) -> None:
        self._tables, self.levels = tables, tables["voltage_levels"]
        self._is_node_breaker = self.levels["topology_kind"] == b"NODE_BREAKER"
        self._level_rows = {key: row for row, key in enumerate(self.levels["id"].tolist())}
        self._configured = configured = tables.get("configured_buses", {"id": np.zeros(0, "S1")})
        if "configured_buses" in tables:
            is_configured = ~self._is_node_breaker[self.find_levels(configured["voltage_level_id"])]
            self._configured = configured = {name: column[is_configured] for name, column in configured.items()}
        terminals = [("busbar_sections", ""), *((name, "") for name in INJECTION_TABLES)]
        terminals += [(name, side) for name, sides in BRANCH_SIDES.items() for side in sides]
        naming_terminals = terminals.copy()
        terminals += [("grounds", ""), ("node_injections", ""), *(("internal_connections", side) for side in "12")]
        keys = [self._get_keys(*terminal) for terminal in terminals]
        distinct, inverse = np.unique(np.concatenate(keys), return_inverse=True)
        parts = dict(zip(terminals, np.split(inverse, np.cumsum([*map(len, keys[:-1])])), strict=True))
        ends = parts["internal_connections", "1"], parts["internal_connections", "2"]
        node_count, node = find_components(len(distinct), *ends)
        # The key -1 stands for every terminal at a configured bus.
        offset = int(len(distinct) > 0 and distinct[0] < 0)
        node_count, node = node_count - offset, node - offset
        self._buses = {terminal: node[part] for terminal, part in parts.items()}
        level = np.zeros(node_count, np.int32)
        level[node[offset:]] = distinct[offset:] >> 32
        source_id, name = self._name_nodes(naming_terminals, node_count, distinct[offset:], node[offset:], level)
        self.first_configured = node_count
        for terminal, buses in self._buses.items():
            self._locate_configured(*terminal, buses)
        self.is_busbar: BoolArray = np.arange(node_count + len(configured["id"])) >= node_count
        self.is_busbar[self._buses["busbar_sections", ""]] = True
        self.source_id, self.name, self.level = source_id, name, level
        self.base_kv: FloatArray = self.levels["nominal_v"][level]
        if len(configured["id"]):
            self.add_buses(configured["id"], get_names(configured), self.find_levels(configured["voltage_level_id"]))

    def find_levels(self, ids: TextArray) -> IndexArray:
        is_first = np.ones(len(ids), np.bool_)
        is_first[1:] = ids[1:] != ids[:-1]  # The elements of one level are mostly adjacent.
        levels: IndexArray = np.fromiter(map(self._level_rows.__getitem__, ids[is_first].tolist()), np.int32)
        return np.asarray(levels.take(is_first.cumsum() - 1))

    def _get_keys(self, name: str, side: str) -> Int64Array:
        table = self._tables[name]
        level = self.find_levels(table.get(f"voltage_level{side}_id", table.get("voltage_level_id", np.zeros(0, "S1"))))
        return np.where(
            self._is_node_breaker[level], level.astype(np.int64) << 32 | table[f"node{side}"].astype(np.int64), -1
        )

    def _name_nodes(
        self, terminals: list[tuple[str, str]], count: int, keys: Int64Array, key_node: IndexArray, level: IndexArray
    ) -> tuple[TextArray, TextArray]:
        numbers = np.zeros(count, np.int64)
        numbers[key_node[::-1]] = keys[::-1] & 0xFFFFFFFF
        source_id, name = np.zeros((2, count), "S1")
        is_named = np.zeros(count + 1, np.bool_)
        is_named[-1] = True

        def assign_texts(texts: TextArray, rows: NDArray[Any], values: TextArray) -> TextArray:
            texts = texts.astype(np.result_type(texts, values), copy=False)
            texts[rows] = values
            return texts

        for table_name, side in terminals:
            table, buses = self._tables[table_name], self._buses[table_name, side]
            rows = np.flatnonzero(~is_named[buses])
            rows = rows[np.argsort(table["id"][rows])[::-1]]  # The lowest ID is assigned last.
            suffix = b"/" + (side or "1").encode() if table_name in BRANCH_SIDES else b""
            source_id = assign_texts(source_id, buses[rows], join_text(table["id"][rows], suffix))
            name = assign_texts(name, buses[rows], join_text(get_names(table)[rows], suffix))
            is_named[buses] = True
        rows = np.flatnonzero(~is_named)
        fallback = join_text(self.levels["id"][level[rows]], b"/", numbers[rows])
        return assign_texts(source_id, rows, fallback), assign_texts(name, rows, fallback)

    def _locate_configured(self, name: str, side: str, buses: IndexArray) -> None:
        if len(rows := np.flatnonzero(buses < 0)):
            table, field = self._tables[name], f"bus_breaker_bus{side}_id"
            found, is_found = find_rows(self._configured["id"], table[field][rows])
            require_rows(is_found, name, table["id"][rows], field, table[field][rows], "the ID of a bus")
            buses[rows] = self.first_configured + found

    def get_configured_column(self, name: str) -> FloatArray:
        """Return a column of the configured buses for all buses, with 0 for the others and for a missing value."""
        values = np.zeros(len(self.level))
        values[self.first_configured :][: len(self._configured["id"])] = self._configured.get(name, 0.0)
        return np.nan_to_num(values)

    def add_buses(
        self, ids: TextArray, names: TextArray, level: IndexArray, base_kv: FloatArray | None = None
    ) -> IndexArray:
        rows = np.arange(len(self.level), len(self.level) + len(ids), dtype=np.int32)
        self.source_id, self.name = np.concatenate([self.source_id, ids]), np.concatenate([self.name, names])
        self.level = np.concatenate([self.level, level])
        self.base_kv = np.concatenate([self.base_kv, self.levels["nominal_v"][level] if base_kv is None else base_kv])
        return rows

    def get_buses(self, name: str, side: str = "") -> IndexArray:
        return self._buses[name, side]

    def is_connected(self, name: str, side: str = "") -> BoolArray:
        """At a node, only switches disconnect a terminal, unless the file has a status apart from them."""
        if (is_in_service := self._tables[name].get(f"is_in_service{side}")) is not None:
            return is_in_service
        is_at_node = self._buses[name, side] < self.first_configured
        return np.asarray(is_at_node | self._tables[name].get(f"connected{side}", True), np.bool_)
