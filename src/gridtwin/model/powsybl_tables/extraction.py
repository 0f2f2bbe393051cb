"""The child process: `python -m gridtwin.model.powsybl_tables.extraction MODEL TABLES.npz`."""

import io
import logging
import os
import sys
import zipfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

from gridtwin.errors import InvalidInputError
from gridtwin.model.files import decode_text, read_file
from gridtwin.model.powsybl_tables import xml_content
from gridtwin.model.powsybl_tables.cgmes_equipment import refuse_omitted_equipment
from gridtwin.model.powsybl_tables.process import REFUSAL_STATUS, Table, Tables, save_tables
from gridtwin.model.powsybl_tables.raw_case import RawCase
from gridtwin.model.powsybl_tables.raw_corrections import correct_tables
from gridtwin.model.powsybl_tables.raw_records import parse_raw, parse_rawx
from gridtwin.model.tables import encode_text

_TERMINAL = "voltage_level{0}_id node{0} bus_breaker_bus{0}_id connected{0}"
_WINDING = "rho{0} alpha{0} r{0}_at_current_tap x{0}_at_current_tap g{0}_at_current_tap b{0}_at_current_tap"
_INJECTION = f"name {_TERMINAL.format('')}"
_BRANCH = f"name {_TERMINAL.format(1)} {_TERMINAL.format(2)}"
_REGULATION = "bus_id target_v regulated_element_id regulated_bus_id"
_COLUMNS = {
    "substations": "name",
    "voltage_levels": "name substation_id nominal_v low_voltage_limit high_voltage_limit topology_kind",
    "busbar_sections": "name voltage_level_id node",
    "switches": "name kind open voltage_level_id node1 node2 bus_breaker_bus1_id bus_breaker_bus2_id",
    "lines": f"{_BRANCH} r x g1 b1 g2 b2",
    "2_windings_transformers": f"{_BRANCH} {_WINDING.format('')}",
    "3_windings_transformers": " ".join(["name rated_u0", *(f"{_TERMINAL} {_WINDING}".format(n) for n in "123")]),
    "boundary_lines": f"{_INJECTION} r x g b p0 q0 tie_line_id",
    "boundary_lines_generation": "min_p max_p target_p target_q target_v voltage_regulator_on",
    "loads": f"{_INJECTION} p0 q0",
    "grounds": _INJECTION,
    "generators": f"{_INJECTION} {_REGULATION} target_p target_q min_p max_p min_q_at_target_p max_q_at_target_p "
    "voltage_regulator_on",
    "batteries": f"{_INJECTION} target_p target_q min_p max_p",
    "static_var_compensators": f"{_INJECTION} {_REGULATION} b_min b_max target_q regulating regulation_mode",
    "lcc_converter_stations": f"{_INJECTION} power_factor loss_factor",
    "vsc_converter_stations": f"{_INJECTION} {_REGULATION} loss_factor target_q voltage_regulator_on "
    "min_q_at_target_p max_q_at_target_p",
    "hvdc_lines": "r nominal_v converters_mode target_p converter_station1_id converter_station2_id",
    "shunt_compensators": f"{_INJECTION} g b section_count",
    "linear_shunt_compensator_sections": "g_per_section b_per_section max_section_count",
    "non_linear_shunt_compensator_sections": "g b",
    "ratio_tap_changers": "side tap",
    "ratio_tap_changer_steps": "side rho r x g b",
    "phase_tap_changers": "side tap",
    "phase_tap_changer_steps": "side rho alpha r x g b",
    "reactive_capability_curve_points": "p min_q max_q",
    "buses": "v_mag v_angle",
}


def _convert_frame(frame: Any) -> Table:
    columns = {str(name): column.to_numpy() for name, column in frame.reset_index().items()}
    return {name: encode_text(item.tolist()) if item.dtype.kind == "O" else item for name, item in columns.items()}


def _copy_input(path: Path, directory: Path, measurements: xml_content.MeasurementReader) -> tuple[Path, bytes | None]:
    """Return a copy of `path` in the form that pypowsybl expects, and its content if that is XIIDM."""
    suffix = path.suffix.lower()
    if suffix == ".zip":
        with zipfile.ZipFile(copy := directory / "model.zip", "w") as archive:
            for index, (name, content) in enumerate(xml_content.read_archive(path)):
                xml_content.refuse_external_entities(content)
                measurements.add_file(content)
                archive.writestr(f"model{index}_{name[:-4]}.xml", content)
            if not archive.namelist():
                raise InvalidInputError("the ZIP archive has no XML file; expected the files of a CGMES model")
        return copy, None
    content = read_file(path)
    xml_content.refuse_external_entities(content)
    if b"rdf-syntax-ns" in content[:4096]:
        raise InvalidInputError("this is one CGMES file; expected a ZIP archive with all of the model's files")
    (copy := directory / "model.xiidm").write_bytes(content)
    return copy, content


def _refuse_unsupported_network(network: Any) -> None:
    if network.get_validation_level().name == "EQUIPMENT":
        raise InvalidInputError(
            "the network has the validation level EQUIPMENT; expected STEADY_STATE_HYPOTHESIS, with the "
            "setpoints and tap positions (in CGMES, the SSH profile)"
        )
    if len(frame := network.get_dc_nodes()):
        raise InvalidInputError(f"DC node {frame.index[0]!r} is part of a detailed DC model, which is unsupported")
    frame = network.get_extensions("hvdcAngleDroopActivePowerControl")
    if len(frame := frame[frame["enabled"] & (frame["droop"] != 0)]):
        raise InvalidInputError(
            f"DC line {frame.index[0]!r} has an enabled angle droop (AC emulation), which is unsupported; "
            "disable it to study the line at a constant power"
        )


def _read_limits(network: Any) -> Table:
    """Return the selected limit sets of each terminal, or all of its sets if none is selected."""
    frame = network.get_operational_limits(attributes=["value", "selected"], show_inactive_sets=True).reset_index()
    has_selection = frame.groupby(["element_id", "side"])["selected"].transform("any").astype(bool)
    return _convert_frame(frame[frame["selected"] | ~has_selection])


def extract_tables(path: Path, directory: Path) -> Tables:
    measurements = xml_content.MeasurementReader()
    if parse_records := {".raw": parse_raw, ".rawx": parse_rawx}.get(path.suffix.lower()):
        case = RawCase(parse_records(decode_text(read_file(path))))
        (copy := directory / "model.rawx").write_text(case.encode_rawx(), "utf-8")
        tables = _load_tables(path, copy, None, measurements)
        correct_tables(case, tables)
        tables["notes"] = {"text": encode_text(case.notes)}
    else:
        tables = _load_tables(path, *_copy_input(path, directory, measurements), measurements)
    return {name: table | {"row": np.arange(len(next(iter(table.values()))))} for name, table in tables.items()}


def _load_tables(path: Path, copy: Path, xiidm: bytes | None, measurements: xml_content.MeasurementReader) -> Tables:
    import pypowsybl

    details = None if xiidm is None else ThreadPoolExecutor(1).submit(xml_content.read_node_details, xiidm)
    log, logger = io.StringIO(), logging.getLogger("powsybl")
    if copy.suffix == ".rawx":  # Only the log names an invalid record.
        logger.addHandler(logging.StreamHandler(log))
        logger.setLevel(logging.WARNING)
    try:
        network = pypowsybl.network.load(copy)
    except pypowsybl.PyPowsyblError as error:
        causes = log.getvalue().partition("Validation errors ...\n")[2].splitlines()[:1]
        message = " ".join(": ".join([str(error), *causes]).replace(str(copy), path.name).split())
        raise InvalidInputError(f"pypowsybl cannot read it: {message}") from error
    _refuse_unsupported_network(network)
    if copy.suffix == ".zip":
        refuse_omitted_equipment(copy, {*network.get_identifiables().index, *network.get_aliases()["alias"]})
    kinds = set(network.get_voltage_levels(attributes=["topology_kind"])["topology_kind"])
    # These columns make pypowsybl compute its own views of the topology.
    omitted = () if "BUS_BREAKER" in kinds else ("bus_breaker", "connected")

    def read_table(name: str) -> Table:
        attributes = [column for column in _COLUMNS[name].split() if not column.startswith(omitted)]
        return _convert_frame(getattr(network, f"get_{name}")(attributes=attributes))

    # The switches are half of the work. Without those columns, a second thread reads them and changes no cache.
    switches = ThreadPoolExecutor(1).submit(read_table, "switches") if omitted else None
    tables = {name: read_table(name) for name in _COLUMNS if name != "switches"}
    tables["switches"] = switches.result() if switches else read_table("switches")
    if "BUS_BREAKER" in kinds:
        attributes = ["name", "voltage_level_id", "v_mag", "v_angle", "fictitious_p0", "fictitious_q0"]
        tables["configured_buses"] = _convert_frame(network.get_bus_breaker_view_buses(attributes=attributes))
    if details is None:
        xiidm = network.save_to_string("XIIDM").encode() if "NODE_BREAKER" in kinds else b""
        tables["internal_connections"], tables["node_injections"] = xml_content.read_node_details(xiidm)
    else:
        tables["internal_connections"], tables["node_injections"] = details.result()
    tables["operational_limits"] = _read_limits(network)
    tables["slacks"] = _convert_frame(network.get_extensions("slackTerminal"))
    tables["positions"] = _convert_frame(network.get_extensions("substationPosition"))
    tables["measurements"] = measurements.create_table()
    if len(tables["measurements"]["id"]):
        aliases = network.get_aliases()
        tables["terminals"] = _convert_frame(aliases[aliases["alias_type"].str.fullmatch(r"CGMES\.Terminal\d?")])
        tables["tap_changers"] = _convert_frame(aliases[aliases["alias_type"].str.contains("TapChanger")])
    return tables


if __name__ == "__main__":
    sys.modules["pandapower"] = None  # type: ignore[assignment]  # pypowsybl would spend 2 s on importing it.
    try:
        save_tables(Path(sys.argv[2]), extract_tables(Path(sys.argv[1]), Path(sys.argv[2]).parent))
    except InvalidInputError as refusal:
        print(refusal, file=sys.stderr)
        sys.exit(REFUSAL_STATUS)
    os._exit(0)  # Freeing a large network takes a second.
