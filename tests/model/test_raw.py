"""Each record of a PSS/E file is modelled or refused. Expected values follow from the format's definition."""

import json

import numpy as np
import pytest

from gridtwin.commissioning import check_files
from gridtwin.contingency.actions import find_row
from gridtwin.contingency.switching.operations import resolve_steps
from gridtwin.errors import InvalidInputError
from gridtwin.model.grid import BranchKind, SwitchKind
from gridtwin.model.importers import read_model
from gridtwin.model.importers.telemetry_csv import read_sensors
from gridtwin.model.power_flow import solve_power_flow
from gridtwin.protocol.switching import OrderStep
from tests.whatif.cases import create_system

SECTIONS = (
    "bus load fixshunt generator acline sysswd transformer area twotermdc vscdc impcor ntermdc msline zone iatrans "
    "owner facts swshunt gne indmach sub"
)
SENSOR_HEADER = "sensor_id,gateway_id,kind,element_id,side,sigma\n"


def format_line(first, second, version=33, ratings=(100, 0, 0), status=1):
    fields = ratings if version < 34 else ("''", *ratings, *[0] * 9)
    return f"{first},{second},'1 ',0.01,0.1,0,{','.join(map(str, fields))},0,0,0,0,{status}"


def format_case(version=33, **sections):
    """`sections` add records to a swing bus 1 that feeds a load at bus 2."""
    base = {
        "bus": ["1,'A',110,3,1,1,1,1,0,1.06,0.95", "2,'B',110,1"],
        "load": ["2,'1 ',1,1,1,20,5"],
        "generator": ["1,'1 ',20,0,0,0,1.05,1"],
        "acline": [format_line(1, 2, version)],
    }
    lines = [f"0,100,{version},0,1,50 / comment", "", "title", *["GENERAL, THRSHZ=0.0001", "0"] * (version >= 34)]
    for name in SECTIONS.split():
        if version >= 34 or name not in ("sysswd", "sub"):
            lines += [*base.get(name, []), *sections.get(name, []), f"0 / end of {name}"]
    return "\n".join([*lines, "Q", ""])


def read_case(directory, version=33, **sections):
    (directory / "grid.raw").write_text(format_case(version, **sections))
    return read_model(directory / "grid.raw").grid


def select_values(table, column, *source_ids):
    return getattr(table, column)[[table.source_id.tolist().index(key.encode()) for key in source_ids]].tolist()


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return tmp_path_factory.mktemp("raw")


@pytest.fixture(scope="module")
def grid(directory):
    winding = "1,0,0,60,70,0"
    return read_case(
        directory,
        bus=["3,'C',110,1", "4,'D',110,4", "5,'E',20,2,1,1,1,1.01", "6,'F',10", "7,'G',110", "8,'H',110"],
        load=["3,'1',1,1,1,10,4,2,1,3,-15", "4,'1',1,1,1,35,0"],
        generator=[
            "5,'1',5,0,50,-50,1.04,2",
            "5,'2',8,0,50,-50,1.04,0,100,0,1,0,0,1,1,100,50,0,1,1,0,1,0,1,0,1,3,-0.8",
        ],
        acline=[format_line(2, 3, ratings=(100, 120, 150)), format_line(1, 3, ratings=(100, 0, 150))]
        + [format_line(3, bus) for bus in (4, 7, 8)],
        transformer=[
            "1,2,0,'1 '\n0,0.1,100\n1,0,-6,150,0,0,3,0,12,-12,1.1,0.9,5,1\n1,0",
            "1,3,0,'1 ',2\n0,0.1,100\n115.5,0,0,150,0,0,1,3,121,99,1.1,0.9,5,2\n110,0",
            f"2,5,6,'1 '\n0,0.1,100,0,0.2,100,0,0.3,100\n{winding}\n{winding}\n{winding}",
        ],
        fixshunt=["2,'1',1,0,0"],
        twotermdc=["'DC',2,10,100,500\n2,2,20,15,0,0,110\n3,2,20,18,0,0,110"],
        vscdc=["'VSC',1,0\n2,1,2,100,1,500\n3,2,2,30,1,500"],
        impcor=["1,-12,1.6,0,1,12,1.6", "2,0.9,0.8,1.1,1.2"],
        swshunt=["2,2,0,1,1,1,0,100,'',24,1,60", "3,1,0,1,1,1,0,100,'',30,1,-25,2,15"],
        indmach=[
            "7,'1',1,1,2,1,1,1,1,1,10,110,2,5,1,1,1,1,1,0,0,2.5,0.02,0,999,999,0",
            "8,'1',1,1,2,1,1,1,1,1,15,110,2,9",
        ],
    )


def test_switched_shunts_have_their_initial_size_and_steps(grid):
    assert select_values(grid.buses, "shunt_susceptance_pu", "B2", "B3") == pytest.approx([0.24, 0.30])
    assert 100 * grid.shunt_steps.susceptance_pu == pytest.approx([0, 0, 60, 24, 0, -25, 0, 15, 30])
    assert np.flatnonzero(grid.shunt_steps.is_initial).tolist() == [3, 8]


def test_impedance_correction_applies_at_each_tap(grid):
    assert select_values(grid.branches, "reactance_pu", "T-1-2-1 ", "T-1-3-1 ") == pytest.approx([0.13, 0.11])
    expected = [0.16, 0.13, 0.1, 0.13, 0.16, 0.08, 0.09, 0.1, 0.11, 0.12]
    assert sorted(grid.taps.reactance_pu) == pytest.approx(sorted(expected))
    is_ratio = grid.taps.branch_index == grid.branches.source_id.tolist().index(b"T-1-3-1 ")
    assert grid.taps.reactance_pu[is_ratio] == pytest.approx(0.2 * grid.taps.ratio[is_ratio] - 0.1)


def test_induction_machines_are_loads(grid):
    assert select_values(grid.buses, "is_zero_injection", "B7", "B8") == [False, False]
    assert select_values(grid.buses, "load_p_mw", "B7", "B8") == pytest.approx([5, 9])
    assert select_values(grid.buses, "load_q_mvar", "B7") == pytest.approx([10 / 2.5])


def test_admittance_load_is_inductive_if_negative(grid):
    assert select_values(grid.buses, "load_q_mvar", "B3") == pytest.approx([4 + 1 + 15])
    loads = grid.dependent_loads
    assert (loads.q_mvar @ loads.impedance_q_fraction, loads.p_mw @ loads.current_p_fraction) == (15, 2)


def test_isolated_bus_is_not_energized(grid):
    assert grid.buses.id[~solve_power_flow(grid).is_energized].tolist() == [4]


def test_voltage_limits_are_those_of_the_bus(grid):
    assert select_values(grid.buses, "min_voltage_pu", "B1", "B2") == pytest.approx([0.95, 0.9])
    assert select_values(grid.buses, "max_voltage_pu", "B1", "B2") == pytest.approx([1.06, 1.1])


def test_emergency_rating_is_the_second_or_else_the_third(grid):
    ids = "L-2-3-1 ", "L-1-3-1 ", "L-1-2-1 ", "T-2-5-6-1 /2"
    assert select_values(grid.branches, "emergency_rating_mva", *ids) == pytest.approx(
        [120, 150, np.nan, 70], nan_ok=True
    )
    assert select_values(grid.branches, "rating_voltage_pu", *ids) == pytest.approx([1, 1, 1, np.nan], nan_ok=True)


def test_units_hold_the_voltage_of_their_own_bus(grid):
    setpoints = select_values(grid.generators, "voltage_setpoint_pu", "B1-G1 ", "B5-G1", "B5-G2")
    assert setpoints == pytest.approx([1.05, 1.01, np.nan], nan_ok=True)
    assert select_values(grid.generators, "q_mvar", "B5-G2") == pytest.approx([-6])


def test_dc_schedules_have_their_direction_and_losses(grid):
    assert grid.generators.p_mw[-4:] == pytest.approx([-50.1, 50, -31, 30])
    assert grid.generators.q_mvar[-4:-2] == pytest.approx([-50.1, -50] * np.tan(np.radians([15, 18])))


def test_star_impedance_that_cancels_keeps_the_power_balance(grid):
    assert abs(select_values(grid.branches, "reactance_pu", "T-2-5-6-1 /2")[0]) > 1e-7
    flow = solve_power_flow(grid)
    assert flow.injection_mva.real.sum() == pytest.approx(
        (flow.from_power_mva + flow.to_power_mva).real.sum(), abs=1e-4
    )


def test_free_format_and_unused_fields_are_accepted(tmp_path):
    reversed_band = "1,3,0,'1'\n0,0.1\n1,0,0,0,0,0,1,3,1.1,0.9,0.9,1.1\n1"
    grid = read_case(tmp_path, bus=["3 'O'NEIL \\ \"3\"' 1.1D2,,,,,1.01 / comment"], transformer=[reversed_band])
    assert [select_values(grid.buses, name, "B3") for name in ("base_kv", "voltage_pu")] == [
        [110],
        [pytest.approx(1.01)],
    ]
    assert select_values(grid.buses, "name", "B3") == [b'O\'NEIL \\ "3"']
    assert select_values(grid.branches, "name", "L-1-2-1 ") == [b"A_B_1 "]


def test_source_ids_need_no_padding(grid, directory):
    rows = [
        "p_flow_mw,L-1-2-1,from,1",
        "p_flow_mw,T-2-5-6-1/2,from,1",
        "shunt_step,B3-SwSH1,,",
        "generator_status,B1-G1,,",
    ]
    (directory / "sensors.csv").write_text(SENSOR_HEADER + "\n".join(f"s{n},g,{row}" for n, row in enumerate(rows)))
    branches = [grid.branches.source_id.tolist().index(key) for key in (b"L-1-2-1 ", b"T-2-5-6-1 /2")]
    assert read_sensors(directory / "sensors.csv", grid).element_index.tolist() == [*branches, 4, 0]
    assert [find_row(grid.branches.source_id, key, "branch") for key in ("L-1-2-1", "T-2-5-6-1/2")] == branches


def test_an_order_names_a_shunt_by_its_source_id(grid):
    [operation] = resolve_steps(create_system(grid), [OrderStep("set_shunt", "B3-SwSH1", 3)])
    assert grid.buses.source_id[operation.bus_indices].tolist() == [b"B3"]
    assert grid.shunt_steps.susceptance_pu[operation.row] == pytest.approx(0.15)


@pytest.mark.parametrize("version", [34, 35])
def test_switching_devices_and_distributed_generation_are_modelled(tmp_path, version):
    grid = read_case(
        tmp_path,
        version,
        bus=["3,'C',110", "4,'D',110"],
        load=["3,'1',1,1,1,10,4,0,0,0,0,1,1,0,6,1,1", "4,'1',1,1,1,10,4,0,0,0,0,1,1,0,6,1,0"],
        acline=[format_line(2, -4, version)],
        sysswd=[f"2,3,'1',0.0001,{'0,' * 12}1,1,1,2,'Q1'", f"3,4,'1',0.0001,{'0,' * 12}0,1,1,3,'Q2'"],
        impcor=["1,-30,2,0,-20,1.5,0,-10,1.2,0,0,1,0,10,1.2,0.1,20,1.5,0\n30,2,0,0,0,0"],
        transformer=[f"1,2,0,'1'\n0,0.1\n1,0,10,{'0,' * 12}0,0,{'0,' * (version == 35)}1.1,0.9,1.1,0.9,33,1\n1"],
    )
    ids = "L-2-3-1", "L-3-4-1", "L-2-4-1 "
    assert select_values(grid.branches, "kind", *ids) == [BranchKind.COUPLER, BranchKind.COUPLER, BranchKind.LINE]
    assert select_values(grid.branches, "to_switch_kind", *ids) == [SwitchKind.BREAKER, SwitchKind.DISCONNECTOR, 0]
    assert select_values(grid.branches, "is_from_closed", *ids) == [True, False, True]
    assert select_values(grid.buses, "load_p_mw", "B3", "B4") == [4, 10]
    impedance = [select_values(grid.branches, name, "T-1-2-1")[0] for name in ("resistance_pu", "reactance_pu")]
    assert complex(*impedance) == pytest.approx(0.1j * (1.2 + 0.1j))


def format_substation(bus, terminals, open_nodes=()):
    """Node 1 is the busbar, and a breaker joins each terminal's node to it."""
    nodes = range(2, 2 + len(terminals))
    lines = [f"{bus},'S{bus}'", *(f"{node},'N{node}',{bus}" for node in (1, *nodes)), "0"]
    lines += [f"1,{node},'1','Q{node}',2,{int(node not in open_nodes)}" for node in nodes]
    return "\n".join([*lines, "0", *(f"{bus},{node},{text}" for node, text in enumerate(terminals, 2)), "0"])


def test_status_applies_in_a_substation_unless_its_switches_explain_it(tmp_path):
    terminals = ["'L','1'", "'B',1,'1'", "'B',3,'1'", "'B',4,'1'", "'L','2'", "'F','1'"]
    grid = read_case(
        tmp_path,
        35,
        bus=["3,'C',110", "4,'D',110"],
        load=["2,'2',0,1,1,7,0"],
        fixshunt=["2,'1',0,0,10"],
        acline=[format_line(2, bus, 35, status=0) for bus in (3, 4)],
        sub=[format_substation(1, ["'M','1'", "'B',2,'1'"]), format_substation(2, terminals, [5])],
    )
    assert select_values(grid.branches, "is_from_closed", "L-2-3-1 ", "L-2-4-1 ") == [False, True]
    assert (grid.buses.load_p_mw.sum(), grid.buses.shunt_susceptance_pu.any()) == (20, False)
    assert np.abs(solve_power_flow(grid).voltage_pu).max() == pytest.approx(1.05)


def test_rawx_has_the_same_corrections(tmp_path):
    tables = {
        "caseid": ("rev title1", [35, "case"]),
        "bus": ("ibus name baskv ide nvlo", [[1, "A", 110, 3, 0.95], [2, "B", 110, 1, None]]),
        "load": ("ibus loadid yq", [[2, "1", -15]]),
        "generator": ("ibus machid", [[1, "1"]]),
        "sysswd": ("ibus jbus ckt xpu", [[1, 2, "1", 0.0001]]),
    }
    network = {name: {"fields": fields.split(), "data": data} for name, (fields, data) in tables.items()}
    (tmp_path / "grid.rawx").write_text(json.dumps({"network": network}))
    grid = read_model(tmp_path / "grid.rawx").grid
    assert (grid.buses.load_q_mvar.sum(), len(grid.branches), grid.buses.min_voltage_pu[0]) == (15, 1, 0.95)


def test_parallel_branches_with_one_circuit_id_are_all_modelled(tmp_path):
    lines = [format_line(1, 2, ratings=(200, 0, 0)), format_line(2, 1, ratings=(300, 0, 0))]
    (tmp_path / "grid.raw").write_text(format_case(acline=lines, transformer=["1,2,0,'1'\n0,0.1\n1\n1"] * 2))
    model = read_model(tmp_path / "grid.raw")
    ratings = select_values(model.grid.branches, "rating_mva", "L-1-2-1#3", "L-1-2-1#2", "L-2-1-1 ")
    assert (ratings, len(model.grid.branches)) == (pytest.approx([100, 200, 300]), 5)
    assert [note.partition(":")[0] for note in model.grid_notes] == ["line 12", "line 13", "line 16"]


def test_dc_voltage_is_scheduled_behind_the_compounding_resistance(tmp_path):
    converters = "\n1,2,20,15,0,0,110\n2,2,20,18,0,0,110"
    schedules = {"current": (2, 1000), "rectifier": (1, 500), "inverter": (1, -480)}
    lines = [f"'{name}',{mode},20,{setpoint},500,0,20{converters}" for name, (mode, setpoint) in schedules.items()]
    assert read_case(tmp_path, twotermdc=lines).generators.p_mw[1:] == pytest.approx([-500, 480] * 3)


SPLIT_SUBSTATION = (
    "1,'S'\n1,'N1',1\n2,'N2',2\n0\n1,2,'1','Q',2,0\n0\n1,1,'M','1'\n1,1,'B',2,'1'\n2,2,'B',1,'1'\n2,2,'L','1'\n0"
)
REFUSALS = {
    "line 13: branch 2, 9: bus 9 is not defined": format_case(acline=[format_line(2, 9)]),
    "load 2: its ID '1' repeats that of line 7": format_case(load=["2,'1',1,1,1,5,0"]),
    "branch 2, 1: its ID '1 ' repeats that of line 14": format_case(
        35, acline=[format_line(2, 1, 35)], sub=[format_substation(2, ["'B',1,'1'", "'L','1'"])]
    ),
    "multi-terminal DC line 'M': MDC=1": format_case(ntermdc=["'M',1,1,0,1\n2,1\n1,2"]),
    "FACTS device 1, 2, 'F': MODE=1": format_case(facts=["'F',1,2,1"]),
    "GNE device 'G': STAT=1": format_case(gne=["'G','model',1,2,1,0,0\n1,1,2\n0.5"]),
    "TAB1=7; expected an impedance": format_case(transformer=["1,2,0,'1'\n0,0.1\n1,0,0,0,0,0,0,0,1,1,1,1,2,7\n1"]),
    "load 2: the substation of bus 2 has no terminal": format_case(35, sub=[format_substation(2, ["'B',1,'1'"])]),
    "discards the switches of substation 1": format_case(35, sub=[SPLIT_SUBSTATION]),
    "Generator: 2 1 Unexpected Qmin": format_case(generator=["2,'1',0,0,-5,5"]),
    "version is 30; expected 32, 33, 34 or 35": format_case(30),
    "ends at line 12, inside the branch data": format_case().partition("0 / end of acline")[0],
}


@pytest.mark.parametrize("message", REFUSALS)
def test_record_that_cannot_be_modelled_is_named(tmp_path, message):
    (tmp_path / "grid.raw").write_text(REFUSALS[message])
    with pytest.raises(InvalidInputError, match=message):
        read_model(tmp_path / "grid.raw")


def test_check_covers_a_model_with_an_unsolvable_island(tmp_path):
    island = {"bus": ["3,'C',110,2", "4,'D',110"], "load": ["4,'1',1,1,1,5,1"], "acline": [format_line(3, 4)]}
    (tmp_path / "grid.raw").write_text(format_case(generator=["3,'1',0,0,9,-9,0.00005"], **island))
    (tmp_path / "sensors.csv").write_text(
        SENSOR_HEADER + "v,g,voltage_pu,1,,0.01\np,g,p_flow_mw,L-1-2-1,from,1\nq,g,q_flow_mvar,L-1-2-1,from,1"
    )
    assert check_files(tmp_path / "grid.raw", tmp_path / "sensors.csv").unobservable_bus_ids == [3, 4]


def test_ring_bus_has_its_voltage_limits(tmp_path):
    ring = "1,'S'\n1,'N1',1\n2,'N2',1\n0\n1,2,'1','Q',2,1\n0\n1,1,'M','1 '\n1,2,'B',2,'1 '\n0"
    assert sorted(read_case(tmp_path, 35, sub=[ring]).buses.min_voltage_pu) == pytest.approx([0.9, 0.95, 0.95])
