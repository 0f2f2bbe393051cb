"""RAW, CGMES and XIIDM files give the values of pypowsybl's own power flow."""

import csv
import io
import json
import re
import zipfile
from contextlib import nullcontext

import numpy as np
import pandas as pd
import pypowsybl
import pytest

from gridtwin.commissioning import check_files
from gridtwin.errors import InvalidInputError
from gridtwin.model.export import export_state
from gridtwin.model.export.point_list import encode_point_list
from gridtwin.model.grid import SwitchKind
from gridtwin.model.importers import read_model
from gridtwin.model.importers.powsybl.identifiers import derive_ids
from gridtwin.model.importers.telemetry_csv import read_sensors
from gridtwin.model.power_flow import solve_power_flow
from gridtwin.model.sensors import SensorKind
from gridtwin.model.settings import TAP_PARAMETERS
from gridtwin.offline import estimate_files

pytestmark = pytest.mark.filterwarnings("ignore")
PARAMETERS = pypowsybl.loadflow.Parameters(
    use_reactive_limits=False,
    component_mode=pypowsybl.loadflow.ComponentMode.ALL_CONNECTED,
    provider_parameters={"newtonRaphsonConvEpsPerEq": "1e-9", "slackBusPMaxMismatch": "1e-4"},
)
POWER_SIGMA_MW, VOLTAGE_SIGMA_PU = 0.5, 0.002


def create_double_busbar_ring(count):
    """Each substation has two lines and a load, or else a generator, whose node an internal connection joins."""
    network, levels = pypowsybl.network.create_empty(), [f"V{index}" for index in range(count)]
    network.create_substations(pd.DataFrame(index=[f"S{level}" for level in levels]))
    columns = {"substation_id": [f"S{level}" for level in levels], "topology_kind": "NODE_BREAKER", "nominal_v": 110.0}
    network.create_voltage_levels(pd.DataFrame(columns, levels))

    def create_table(suffix, rows=slice(None), **columns):
        return pd.DataFrame({"voltage_level_id": levels} | columns, [f"{level}-{suffix}" for level in levels])[rows]

    switches = [("BREAKER", 0, 1, False)]
    for node in (2, 4, 6):
        switches += [("DISCONNECTOR", busbar, node, busbar == (node == 4)) for busbar in (0, 1)]
        switches += [("BREAKER", node, node + 1, False)]
    for node in (0, 1):
        network.create_busbar_sections(create_table(f"B{node}", node=node))
    for index, (kind, first, second, is_open) in enumerate(switches):
        network.create_switches(create_table(f"Q{index}", kind=kind, node1=first, node2=second, open=is_open))
    network.create_internal_connections(voltage_level_id=levels, node1=[7] * count, node2=[8] * count)
    is_source = np.arange(count) % 5 == 0
    network.create_loads(create_table("D", ~is_source, node=8, p0=10.0 + np.arange(count) % 7, q0=3.0))
    limits = {"min_p": 0.0, "max_p": 200.0, "target_p": 52.0, "target_v": 112.0, "voltage_regulator_on": True}
    network.create_generators(create_table("G", is_source, node=8, **limits))
    ends = {"voltage_level1_id": levels, "node1": 3, "voltage_level2_id": levels[1:] + levels[:1], "node2": 5}
    impedance = {"r": 0.5, "x": 4.0, "g1": 0.0, "b1": 1e-5, "g2": 0.0, "b2": 1e-5}
    network.create_lines(pd.DataFrame(ends | impedance, [f"L{index}" for index in range(count)]))
    return network


def save_network(network, directory, suffix):
    path = directory / f"grid{suffix}"
    if suffix == ".zip":
        path.write_bytes(network.save_to_binary_buffer("CGMES").getvalue())
    else:
        network.save(path, *(("PSS/E", {"psse.export.update": "false"}) if suffix == ".raw" else ("XIIDM",)))
    return path


def list_true_flows(network):
    """Return the source ID, side, P and Q of each branch end."""
    flows = []
    for table in (network.get_lines(), network.get_2_windings_transformers()):
        flows += [(row.Index, "from", row.p1, row.q1) for row in table.itertuples()]
        flows += [(row.Index, "to", row.p2, row.q2) for row in table.itertuples()]
    for key, row in network.get_3_windings_transformers().iterrows():
        flows += [(f"{key}/{number}", "from", row[f"p{number}"], row[f"q{number}"]) for number in "123"]
    flows += [(row.Index, "from", row.p, row.q) for row in network.get_boundary_lines().itertuples()]
    return [flow for flow in flows if not np.isnan(flow[2])]


def list_true_voltages(network):
    base_kv, levels = network.get_voltage_levels()["nominal_v"], network.get_voltage_levels(all_attributes=True)
    busbars, buses = network.get_busbar_sections(), network.get_bus_breaker_view_buses()
    buses = buses[(levels["topology_kind"][buses["voltage_level_id"]] == "BUS_BREAKER").to_numpy()]
    rows = [*zip(busbars.index, busbars["v"], busbars["voltage_level_id"], strict=True)]
    rows += zip(buses.index, buses["v_mag"], buses["voltage_level_id"], strict=True)
    return [(key, value / base_kv[level]) for key, value, level in rows if value > 0]


@pytest.mark.parametrize(
    ("create_network", "suffix"),
    [
        *((lambda: create_double_busbar_ring(130), suffix) for suffix in (".xiidm", ".zip", ".raw")),
        *((pypowsybl.network.create_ieee118, suffix) for suffix in (".xiidm", ".raw")),
        (pypowsybl.network.create_four_substations_node_breaker_network, ".xiidm"),
        (pypowsybl.network.create_micro_grid_be_network, ".xiidm"),
        (pypowsybl.network.create_eurostag_tutorial_example1_with_power_limits_network, ".xiidm"),
        (pypowsybl.network.create_eurostag_tutorial_example1_with_tie_lines_and_areas, ".xiidm"),
    ],
)
def test_exact_readings_give_the_power_flow(tmp_path, create_network, suffix):
    truth = pypowsybl.network.load(path := save_network(create_network(), tmp_path, suffix))
    pypowsybl.loadflow.run_ac(truth, PARAMETERS)
    flows, voltages = list_true_flows(truth), list_true_voltages(truth)
    points = [("voltage_pu", key, "", VOLTAGE_SIGMA_PU, value) for key, value in voltages]
    points += [("p_flow_mw", key, side, POWER_SIGMA_MW, p_mw + 1e-9) for key, side, p_mw, _ in flows]
    points += [("q_flow_mvar", key, side, POWER_SIGMA_MW, q_mvar + 1e-9) for key, side, _, q_mvar in flows]
    points += [
        ("breaker", key, "", "", "open" if is_open else "closed")
        for key, is_open in truth.get_switches()["open"].items()
    ]
    with (tmp_path / "sensors.csv").open("w") as sensors, (tmp_path / "readings.csv").open("w") as readings:
        sensors.write("sensor_id,gateway_id,kind,element_id,side,sigma\n")
        csv.writer(sensors).writerows((f"s{index}", "gw", *point[:4]) for index, point in enumerate(points))
        readings.write("sensor_id,event_time,value\n")
        csv.writer(readings).writerows(
            (f"s{index}", "2027-01-08T12:00:00Z", point[4]) for index, point in enumerate(points)
        )
    estimate = estimate_files(path, tmp_path / "sensors.csv", tmp_path / "readings.csv")
    state = json.loads(export_state(estimate.system, estimate.state, None, 1, estimate.as_of_us, "json"))
    buses, branches = ({item["source_id"]: item for item in state[name]} for name in ("buses", "branches"))
    assert not state["rejected_sensors"]
    assert "settings" not in state
    cells = [(buses[key]["voltage_pu"], value) for key, value in voltages]
    cells += [(branches[key][f"p_{side}_mw"], p_mw) for key, side, p_mw, _ in flows]
    cells += [(branches[key][f"q_{side}_mvar"], q_mvar) for key, side, _, q_mvar in flows]
    assert max(abs(cell["value"] - value) / max(cell["sigma"], 1e-4) for cell, value in cells) < 0.1


def test_imported_schedules_give_the_same_power_flow(tmp_path):
    network = pypowsybl.network.create_ieee118()
    grid = read_model(save_network(network, tmp_path, ".xiidm")).grid
    pypowsybl.loadflow.run_ac(network, PARAMETERS)
    voltages = dict(zip(grid.buses.source_id.astype(str), np.abs(solve_power_flow(grid).voltage_pu), strict=True))
    assert voltages == pytest.approx(dict(list_true_voltages(network)), abs=1e-3)
    assert sorted(grid.buses.id) == list(range(1, 119))


def test_tap_table_has_the_parameters_of_each_position(tmp_path):
    network = pypowsybl.network.create_micro_grid_be_network()
    grid = read_model(save_network(network, tmp_path, ".xiidm")).grid
    path = tmp_path / "grid.xiidm"
    path.write_text(re.sub(r'tapPosition="\d+"', 'tapPosition="3"', path.read_text()))
    moved = read_model(path).grid
    rows = np.flatnonzero(grid.taps.position == 3)
    assert len(rows) == 4
    for name in TAP_PARAMETERS:
        assert getattr(grid.taps, name)[rows] == pytest.approx(
            getattr(moved.branches, name)[grid.taps.branch_index[rows]]
        )


def test_switches_and_ratings_keep_their_source(tmp_path):
    grid = read_model(
        save_network(pypowsybl.network.create_four_substations_node_breaker_network(), tmp_path, ".zip")
    ).grid
    kinds = grid.branches.switch_kind
    assert [(kinds == kind).sum() for kind in (SwitchKind.BREAKER, SwitchKind.DISCONNECTOR)] == [24, 35]
    assert grid.branches.rating_mva[grid.branches.source_id == b"LINE_S3S4"] == pytest.approx(3**0.5 * 400 * 0.931)
    assert b"S1VL2_BBS2" in grid.buses.source_id.tolist()
    assert sorted(grid.substations.name.tolist()) == [b"S1", b"S2", b"S3", b"S4"]


def test_ids_do_not_depend_on_other_elements():
    assert derive_ids(np.array([b"x", b"B12", b"y"])).tolist()[1:] == [12, *derive_ids(np.array([b"y"]))]


def add_measurements(archive_bytes, measurements):
    """The result has its files in a directory, as an archive of a folder does."""
    output = io.BytesIO()
    with zipfile.ZipFile(io.BytesIO(archive_bytes)) as source, zipfile.ZipFile(output, "w") as target:
        for name in source.namelist():
            text = source.read(name).decode()
            terminals = re.findall(r'<cim:Terminal rdf:ID="([^"]+)"(.*?)</cim:Terminal>', text, re.S)
            for index, (equipment, number, quantity, *details) in enumerate(measurements if "_EQ" in name else ()):
                references = {
                    f"unit{key}": f"#Unit{key}.{value}"
                    for key, value in zip(("Multiplier", "Symbol"), details, strict=False)
                }
                if quantity == "TapPosition":
                    changers = [re.search(f'<cim:{kind}\\w* rdf:ID="([^"]+)"', text)[1] for kind in details]
                    references = {"PowerSystemResource": f"#{changers[0]}"} if changers else {}
                fields = "".join(
                    f'<cim:Measurement.{key} rdf:resource="{value}"/>' for key, value in references.items()
                )
                terminal = [key for key, body in terminals if f'"#_{equipment}"' in body][number]
                kind = "Discrete" if quantity.endswith("Position") else "Analog"
                element = f"""<cim:{kind} rdf:ID="_m{index}">
                    <cim:IdentifiedObject.name>={quantity}</cim:IdentifiedObject.name>
                    <cim:Measurement.measurementType>{quantity}</cim:Measurement.measurementType>
                    <cim:Measurement.Terminal rdf:resource="#{terminal}"/>{fields}</cim:{kind}>"""
                text = text.replace("</rdf:RDF>", f"{element}</rdf:RDF>")
            target.writestr(f"my grid/{name}", text)
    return output.getvalue()


def test_cgmes_measurements_become_the_point_list(tmp_path):
    archive = pypowsybl.network.create_four_substations_node_breaker_network().save_to_binary_buffer("CGMES").getvalue()
    measurements = [
        ("LINE_S3S4", 1, "ThreePhaseActivePower"),
        ("S1VL1_LD1_BREAKER", 0, "SwitchPosition"),
        ("LD1", 0, "ThreePhaseReactivePower"),
        ("S1VL2_BBS2", 0, "LineToLineVoltage"),
        ("TWT", 0, "TapPosition", "PhaseTapChangerTabular"),
        ("LD1", 0, "Temperature"),
    ]
    (tmp_path / "GRID.ZIP").write_bytes(add_measurements(archive, measurements))
    model = read_model(tmp_path / "GRID.ZIP")
    (tmp_path / "sensors.csv").write_bytes(content := encode_point_list(model))
    rows = list(csv.DictReader(io.StringIO(content.decode())))
    assert [(row["kind"], row["element_id"], row["side"], row["scale"]) for row in rows] == [
        ("p_flow_mw", "LINE_S3S4", "to", "1"),
        ("breaker", "S1VL1_LD1_BREAKER", "from", "1"),
        ("q_injection_mvar", "LD1", "", "-1"),
        ("voltage_kv", "S1VL2_BBS2", "", "1"),
        ("tap_position", "TWT", "", "1"),
    ]
    assert rows[0]["name"] == "'=ThreePhaseActivePower"
    assert "m5" in model.notes[1]
    sensors = read_sensors(tmp_path / "sensors.csv", model.grid)
    assert sensors.element_index.tolist() == model.sensors.element_index.tolist()
    assert sensors.kind[3] == SensorKind.VOLTAGE_KV


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("grid.dat", "0, 100.0, 33\nJan 2027\n", r"format is unknown; expected a MATPOWER case .* CGMES \(\.zip\)"),
        ("grid.raw", "no model", "line 1: case identification: IC='no'; expected a number"),
        ("grid.xiidm", "<a/>", "pypowsybl cannot read it"),
        ("grid.zip", "no archive", "invalid ZIP archive"),
        ("grid.xml", '<rdf:RDF xmlns:rdf="http://www.w3.org/1999/02/22-rdf-syntax-ns#"/>', "expected a ZIP archive"),
        ("grid.xiidm", '<!DOCTYPE a [<!ENTITY b SYSTEM "missing.txt">]><a>&b;</a>', "external document type or entity"),
    ],
)
def test_unreadable_file_gets_its_cause(tmp_path, name, content, message):
    (tmp_path / name).write_text(content)
    with pytest.raises(InvalidInputError, match=message):
        read_model(tmp_path / name)


def test_emergency_rating_is_the_temporary_limit_that_may_last_longest(tmp_path):
    network = create_double_busbar_ring(5)
    limits = [("L0", "ONE", -1, 500), ("L0", "ONE", 900, 700), ("L0", "ONE", 60, 900), ("L1", "ONE", -1, 500)]
    limits += [("L2", "ONE", -1, 500), ("L2", "ONE", 900, 700), ("L2", "TWO", -1, 600)]
    table = pd.DataFrame(limits, columns=["element_id", "side", "acceptable_duration", "value"])
    table = table.assign(name=table["acceptable_duration"].astype(str), type="CURRENT", value=table["value"] * 1.0)
    network.create_operational_limits(table.set_index("element_id"))
    branches = read_model(save_network(network, tmp_path, ".xiidm")).grid.branches
    current_a = np.array([branches.rating_mva, branches.emergency_rating_mva])[:, :4] / (3**0.5 * 0.110)
    np.testing.assert_allclose(current_a, [[500, 500, 500, np.nan], [700, np.nan, 600, np.nan]])


def test_a_tap_changer_with_negative_positions_has_the_ratio_of_each(tmp_path):
    network, positions = pypowsybl.network.create_ieee14(), np.arange(-8, 9)
    transformer_id = network.get_2_windings_transformers().index[0]
    changers = pd.DataFrame({"tap": -3, "low_tap": -8, "regulating": False, "oltc": False}, [transformer_id])
    steps = pd.DataFrame({"rho": 1 + positions / 100, **dict.fromkeys("rxgb", 0.0)}, [transformer_id] * len(positions))
    network.create_ratio_tap_changers(changers.rename_axis("id"), steps.rename_axis("id"))
    taps = read_model(save_network(network, tmp_path, ".xiidm")).grid.taps
    assert (taps.position.tolist(), taps.position[taps.is_initial].tolist()) == (positions.tolist(), [-3])
    np.testing.assert_allclose(taps.ratio[8] / taps.ratio, 1 + positions / 100)


def list_points(directory, measurements):
    archive = pypowsybl.network.create_four_substations_node_breaker_network().save_to_binary_buffer("CGMES").getvalue()
    (directory / "grid.zip").write_bytes(add_measurements(archive, measurements))
    content = encode_point_list(read_model(directory / "grid.zip")).decode()
    return {row["sensor_id"]: float(row["scale"]) for row in csv.DictReader(io.StringIO(content))}


def test_cgmes_units_become_scales(tmp_path):
    measurements = [
        ("LINE_S3S4", 0, "ThreePhaseActivePower", "k", "W"),
        ("LD1", 0, "ThreePhaseReactivePower", "none", "VAr"),
        ("S1VL2_BBS2", 0, "LineToLineVoltage", "none", "V"),
        ("S1VL2_BBS2", 0, "LineToLineVoltage", "k", "V"),
        ("LINE_S3S4", 0, "LineCurrent", "k", "A"),
        ("S1VL2_BBS2", 0, "Angle", "none", "rad"),
        ("LINE_S3S4", 1, "ThreePhaseActivePower", "unknown", "W"),
    ]
    expected = {"m0": 1e-3, "m1": -1e-6, "m2": 1e-3, "m3": 1, "m4": 1e3, "m5": 180 / np.pi}
    assert list_points(tmp_path, measurements) == pytest.approx(expected)


def test_only_the_tabulated_tap_changer_has_a_sensor(tmp_path):
    changers = [("RatioTapChanger",), ("PhaseTapChangerTabular",), ()]
    assert [*list_points(tmp_path, [("TWT", 0, "TapPosition", *changer) for changer in changers])] == ["m1"]


def test_the_lowest_limit_of_all_kinds_and_unselected_sets_applies(tmp_path):
    network = create_double_busbar_ring(5)
    limits = [("L0", "summer", "CURRENT", -1, 400), ("L0", "winter", "CURRENT", -1, 450)]
    limits += [("L0", "winter", "CURRENT", 900, 600), ("L1", "DEFAULT", "ACTIVE_POWER", -1, 70)]
    limits += [("L2", "DEFAULT", "CURRENT", -1, 1000), ("L2", "DEFAULT", "APPARENT_POWER", -1, 90)]
    limits += [("L3", "DEFAULT", "CURRENT", -1, 450), ("L3", "summer", "CURRENT", -1, 400)]
    limits += [("L4", "DEFAULT", "APPARENT_POWER", -1, 300), ("L4", "DEFAULT", "CURRENT", -1, 400)]
    table = pd.DataFrame(limits, columns=["element_id", "group_name", "type", "acceptable_duration", "value"])
    table = table.assign(name=table["acceptable_duration"].astype(str), side="ONE", value=table["value"] * 1.0)
    network.create_operational_limits(table.set_index("element_id"))
    network.update_lines(id=["L1", "L2", "L3", "L4"], selected_limits_group_1=["DEFAULT"] * 4)
    branches, mva_per_a = read_model(save_network(network, tmp_path, ".xiidm")).grid.branches, 3**0.5 * 0.110
    np.testing.assert_allclose(branches.rating_mva[:5], [400 * mva_per_a, 70, 90, 450 * mva_per_a, 400 * mva_per_a])
    np.testing.assert_allclose(branches.rating_voltage_pu[:5], [1, np.nan, np.nan, 1, 1])
    assert np.isnan(branches.emergency_rating_mva[0])


def test_an_enabled_angle_droop_is_refused(tmp_path):
    network = pypowsybl.network.create_four_substations_node_breaker_network()
    network.create_extensions("hvdcAngleDroopActivePowerControl", id="HVDC1", droop=180.0, p0=0.0, enabled=True)
    with pytest.raises(InvalidInputError, match="'HVDC1' has an enabled angle droop"):
        read_model(save_network(network, tmp_path, ".xiidm"))


def test_a_network_without_setpoints_gets_its_cause(tmp_path):
    network = create_double_busbar_ring(5)
    network.set_min_validation_level(pypowsybl.network.ValidationLevel.EQUIPMENT)
    network.update_loads(id="V1-D", p0=np.nan)
    with pytest.raises(InvalidInputError, match="validation level EQUIPMENT"):
        read_model(save_network(network, tmp_path, ".xiidm"))


def test_a_setpoint_applies_only_at_the_regulated_bus(tmp_path):
    network = pypowsybl.network.create_four_substations_node_breaker_network()
    network.update_static_var_compensators(id="SVC", regulated_element_id="LD1", target_v=225.0)
    network.update_vsc_converter_stations(id="VSC1", regulated_element_id="LD1", target_v=225.0)
    network.update_generators(id="GH1", regulated_element_id="LD2", target_v=410.0)
    grid = read_model(save_network(network, tmp_path, ".xiidm")).grid
    setpoints = dict(zip(grid.generators.source_id.tolist(), grid.generators.voltage_setpoint_pu, strict=True))
    actual = [grid.compensators.voltage_setpoint_pu[0], setpoints[b"VSC1"], setpoints[b"GH1"]]
    assert actual == pytest.approx([1, 1, 1.025], abs=1e-3)


def test_a_sensor_may_have_the_id_of_an_unmonitored_switch(tmp_path):
    path = save_network(create_double_busbar_ring(5), tmp_path, ".xiidm")
    (tmp_path / "sensors.csv").write_text(
        "sensor_id,gateway_id,kind,element_id,side,sigma\nV0-Q0,g,current_a,V0-Q0,from,1"
    )
    assert check_files(path, tmp_path / "sensors.csv").sensor_count == 1


@pytest.mark.parametrize("is_connected", [True, False])
def test_cgmes_equipment_that_pypowsybl_omits_is_refused_if_connected(tmp_path, is_connected):
    content = create_double_busbar_ring(5).save_to_binary_buffer("CGMES").getvalue()
    with zipfile.ZipFile(io.BytesIO(content)) as source, zipfile.ZipFile(tmp_path / "grid.zip", "w") as target:
        for name in source.namelist():
            text = source.read(name).decode()
            if "_EQ" in name:
                node = re.search('<cim:ConnectivityNode rdf:ID="([^"]+)"', text)[1]
                objects = f"""<cim:VsConverter rdf:ID="_converter"/><cim:Terminal rdf:ID="_terminal">
                    <cim:Terminal.ConductingEquipment rdf:resource="#_converter"/>
                    <cim:Terminal.ConnectivityNode rdf:resource="#{node}"/>
                    <cim:ACDCTerminal.connected>{str(is_connected).lower()}</cim:ACDCTerminal.connected></cim:Terminal>"""
                text = text.replace("</rdf:RDF>", f"{objects}</rdf:RDF>")
            target.writestr(name, text)
    with pytest.raises(InvalidInputError, match="VsConverter 'converter'") if is_connected else nullcontext():
        read_model(tmp_path / "grid.zip")


def test_dc_line_delivers_its_setpoint_less_all_losses(tmp_path):
    network = pypowsybl.network.create_four_substations_node_breaker_network()
    network.update_vsc_converter_stations(id=["VSC1", "VSC2"], loss_factor=[20.0, 10.0])
    network.update_hvdc_lines(id="HVDC1", target_p=100.0, r=25.0, nominal_v=400.0)
    generators = read_model(save_network(network, tmp_path, ".xiidm")).grid.generators
    assert generators.p_mw[np.isin(generators.source_id, [b"VSC1", b"VSC2"])] == pytest.approx([-100, (80 - 1) * 0.9])
