"""The tables, version and power flow options of a pandapower JSON network."""

import json
import re
from typing import Annotated, Any, Literal

import msgspec
import numpy as np

from gridtwin.arrays import BoolArray, IndexArray, Int64Array
from gridtwin.errors import InvalidInputError
from gridtwin.model.importers.records import MAX_FIELD_COUNT, Records, compute_id_stride, create_records
from gridtwin.model.validation import format_value

WINDINGS = ("hv", "mv", "lv")
SIDES = {"line": ("from", "to"), "trafo": ("hv", "lv"), "trafo3w": WINDINGS, "impedance": ("from", "to")}
SWITCH_TYPES = {"line": "l", "trafo": "t", "trafo3w": "t3"}
_ID_BLOCKS = {"line": 0, "trafo": 1, "trafo3w": 2, "impedance": 5, "switch": 6}
"""A branch's ID is its index plus this many strides. A three-winding transformer takes one block for each winding."""
_SOLVER_OPTION = re.compile(
    "ac|algorithm|check_connectivity|copy_constraints_to_ppc|delta(_q)?|distributed_slack|enforce_p_lims|init.*|"
    "lightsim2grid|max_iteration|mode|numba|only_v_results|permc_spec|recycle|run_control|tdpf_.*|tolerance_.*|"
    "use_umfpack|v_debug"
)
"""Options that choose how a power flow is solved or dispatched, and leave the network's equations unchanged."""


class Options(msgspec.Struct, forbid_unknown_fields=True):
    """The `user_pf_options` that change the model, with the defaults of `runpp`."""

    switch_rx_ratio: Annotated[float, msgspec.Meta(ge=0, le=1e12)] = 2.0
    trafo_model: Literal["t", "pi"] = "t"
    trafo_loading: Literal["current", "power"] = "current"
    trafo3w_losses: Literal["hv", "mv", "lv", "star"] = "hv"
    calculate_voltage_angles: bool = True
    consider_line_temperature: bool = False
    neglect_open_switch_branches: bool = False
    enforce_q_lims: bool = False
    voltage_depend_loads: bool = True
    tdpf: bool = False


def unwrap_value(value: Any) -> Any:
    """Return the content of a serialized NumPy scalar, array or tuple, or else `value`."""
    return value["_object"] if isinstance(value, dict) and "_object" in value else value


class Network(dict[str, Records]):
    """The tables of a network, each decoded on first use."""

    def __init__(self, document: dict[str, Any]) -> None:
        try:
            content = document.get("_object", document)
            self.members: dict[str, Any] = {**(json.loads(content) if isinstance(content, str) else content)}
        except (TypeError, ValueError, RecursionError) as error:
            raise InvalidInputError(f"_object is not a pandapower network: {error}") from error
        self.format_version = self._read_version()
        self.options = self._read_options()
        self.stride = compute_id_stride(self["bus"], *(self[name] for name in _ID_BLOCKS))

    def _read_version(self) -> tuple[int, int] | None:
        """As pandapower's convert_format does, take the lower of format_version and version."""
        texts = [str(unwrap_value(self.members.get(key))) for key in ("format_version", "version")]
        matches = [re.match(r"(\d{1,9})(?:\.(\d{1,9}))?", text) for text in texts]
        version = min(((int(match[1]), int(match[2] or 0)) for match in matches if match), default=None)
        if version is not None and version[0] not in (2, 3):
            raise InvalidInputError(f"format_version={version[0]}.{version[1]}; expected pandapower's format 2 or 3")
        return version

    def _read_options(self) -> Options:
        given = self.members.get("user_pf_options") or {}
        if isinstance(given, dict):
            given = {key: unwrap_value(value) for key, value in given.items() if not _SOLVER_OPTION.fullmatch(key)}
            if given.get("calculate_voltage_angles") == "auto":
                bus = np.intersect1d(self.locate_buses("line", "from_bus")[0], self.locate_buses("line", "to_bus")[0])
                given["calculate_voltage_angles"] = bool((self["bus"].get_numbers("vn_kv", 0)[bus] > 70).any())
        try:
            options = msgspec.convert(given, Options, strict=False)
        except msgspec.ValidationError as error:
            raise InvalidInputError(f"user_pf_options is not supported: {format_value(str(error))}") from error
        if options.tdpf:
            raise InvalidInputError(
                "user_pf_options has tdpf=true; a resistance that follows the load cannot be modelled"
            )
        return options

    def __missing__(self, name: str) -> Records:
        table = self.members.get(name, {"_object": {"columns": [], "index": [], "data": []}})
        try:
            content = json.loads(table["_object"]) if isinstance(table["_object"], str) else table["_object"]
            fields, index, rows = content["columns"], content["index"], content["data"]
            if len(rows) != len(index) or len(fields) > MAX_FIELD_COUNT or not isinstance(index, list):
                raise ValueError(f"index and data differ in length, or there are over {MAX_FIELD_COUNT} columns")
            columns = dict(zip(fields, zip(*rows, strict=True), strict=True)) if rows else {}
        except (KeyError, TypeError, ValueError, RecursionError) as error:
            raise InvalidInputError(f"table {name} is not a DataFrame in the split orientation: {error}") from error
        self[name] = create_records(name, index, columns)
        return self[name]

    def refuse_unread_elements(self) -> None:
        """Refuse each element in service at a bus whose table has not been read."""
        for name, table in self.members.items():
            dtypes = table.get("dtype") if isinstance(table, dict) else None
            is_element = (
                isinstance(dtypes, dict) and "in_service" in dtypes and {"bus", "from_bus", "hv_bus"} & {*dtypes}
            )
            if is_element and name not in self:
                is_absent = ~self[name].get_flags("in_service", True)
                self[name].require(is_absent, "in_service", f"false; the table {name[:80]} cannot be modelled")

    def locate_buses(self, name: str, field: str = "bus") -> tuple[IndexArray, BoolArray]:
        """Return each element's bus index, and whether both the element and the bus are in service."""
        bus = self[name].find_references(field, "bus", self["bus"].id)
        return bus, self[name].get_flags("in_service", True) & self["bus"].get_flags("in_service", True)[bus]

    def locate_ends(self, name: str) -> tuple[list[IndexArray], list[BoolArray]]:
        """Return, for each side of a branch table, the bus index and whether the end is connected."""
        buses, is_connected = zip(*(self.locate_buses(name, f"{side}_bus") for side in SIDES[name]), strict=True)
        if name in ("trafo", "impedance"):  # Only a line stays connected at one end if its other bus is out of service.
            is_connected = tuple(np.all(is_connected, axis=0) for _ in is_connected)
        switches = self["switch"]
        opened = switches.select((switches.get_texts("et") == SWITCH_TYPES.get(name)) & ~switches.get_flags("closed"))
        element = opened.find_references("element", name, self[name].id)
        is_at_side = np.array(buses)[:, element] == opened.find_references("bus", "bus", self["bus"].id)
        opened.require(is_at_side.any(axis=0), "bus", f"a bus of the {name}")
        if self.options.neglect_open_switch_branches and name != "trafo3w":
            is_at_side[:] = True
        for is_side_connected, is_switch_here in zip(is_connected, is_at_side, strict=True):
            is_side_connected[element[is_switch_here]] = False
        return list(buses), list(is_connected)

    def get_branch_ids(self, name: str, winding: int = 0) -> Int64Array:
        return self[name].id + (_ID_BLOCKS[name] + winding) * self.stride
