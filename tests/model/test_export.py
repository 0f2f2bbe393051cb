import csv
import io
import json
from dataclasses import replace

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest

from gridtwin.errors import InvalidInputError
from gridtwin.model.assembly import build_system
from gridtwin.model.export import export_state
from gridtwin.model.export.json_state import JsonEncoder
from gridtwin.model.frame import RejectionReason
from gridtwin.model.power_flow import solve_power_flow
from gridtwin.model.state import REJECTION_DTYPE, Label, State, ValueFlag, concatenate_states, create_unknown_area_state
from gridtwin.model.tables import encode_text
from gridtwin.model.times import parse_time
from gridtwin.simulator.placement import create_sensors
from gridtwin.simulator.synthetic import create_synthetic_grid
from tests.model.support import EVENT_TIME, create_true_state, load_text

AS_OF_US = parse_time(EVENT_TIME)
NAME = "=1+1\"'];\nsystem('x'),é;=1+1;b"


@pytest.fixture(scope="module")
def system():
    grid = create_synthetic_grid(1100, 2)
    grid.branches.is_to_closed[np.argmax(grid.branches.from_susceptance_pu)] = False
    grid.branches.from_conductance_pu[:5] = 0.001
    grid = replace(grid, buses=replace(grid.buses, name=encode_text([NAME] * len(grid.buses))))
    return build_system(grid, create_sensors(grid, 0, 20, 2), 5)


@pytest.fixture
def state(system):
    return create_true_state(system, solve_power_flow(system.grid))


def export_values(system, state, file_format, areas=None):
    """Return {(element type, ID, quantity): (value, sigma, label)}."""
    content = export_state(system, state, areas, 7, AS_OF_US, file_format)
    if file_format == "json":
        document = json.loads(content)
        assert (document["version"], document["as_of"]) == (7, EVENT_TIME)
        return {
            (element_type, str(element["id"]), quantity): (cell["value"], cell.get("sigma"), cell["label"])
            for element_type, key in (("bus", "buses"), ("branch", "branches"), ("breaker", "breakers"))
            for element in document[key]
            for quantity, cell in element.items()
            if isinstance(cell, dict)
        }
    if file_format == "csv":
        rows = list(csv.DictReader(io.StringIO(content.decode())))
        assert {(row["version"], row["as_of"]) for row in rows} == {("7", EVENT_TIME)}
        assert rows[0]["element_name"] == "'" + NAME.replace(";=", ";'=")
        rows = [row | {name: float(row[name]) if row[name] else None for name in ("value", "sigma")} for row in rows]
    else:
        buffer = pyarrow.BufferReader(content)
        table = (
            pyarrow.ipc.open_file(buffer).read_all() if file_format == "arrow" else pyarrow.parquet.read_table(buffer)
        )
        assert table.schema.metadata[b"as_of"].decode() == EVENT_TIME
        rows = table.to_pylist()
    return {
        (row["element_type"], row["element_id"], row["quantity"]): (
            {"true": True, "false": False}.get(row["text_value"], row["text_value"] or row["value"]),
            row["sigma"],
            row["label"],
        )
        for row in rows
    }


@pytest.mark.parametrize("file_format", ["json", "csv", "arrow", "parquet"])
def test_every_value_has_its_label_and_unknown_has_no_number(system, state, file_format):
    for table in (state.buses, state.energized, state.breakers):
        table["label"][0] = Label.UNKNOWN
    values = export_values(system, state, file_format)
    grid = system.grid
    assert len(values) == 5 * len(grid.buses) + 5 * len(grid.branches) + len(system.breakers)
    breaker_id = system.sensors.id[system.breakers.sensor_index]
    for key in (
        ("bus", str(grid.buses.id[0]), "voltage_pu"),
        ("bus", str(grid.buses.id[0]), "energized"),
        ("breaker", breaker_id[0].decode(), "position"),
    ):
        assert values[key] == (None, None, "unknown")
    assert values["bus", str(grid.buses.id[1]), "energized"] == (True, None, "observed")
    assert values["breaker", breaker_id[1].decode(), "position"] == ("closed", None, "observed")
    actual = [values["branch", str(branch_id), "q_to_mvar"] for branch_id in grid.branches.id]
    np.testing.assert_allclose([cell[0] for cell in actual], state.branches["value"][:, 3], atol=1e-9)
    assert {cell[1:] for cell in actual} == {(0.25, "observed")}


@pytest.mark.parametrize("file_format", ["json", "arrow"])
@pytest.mark.parametrize("areas", [[3, 1], []])
def test_some_areas_are_a_subset_of_all(system, state, file_format, areas):
    def select_rows(table, start):
        return table[np.concatenate([np.arange(0), *(np.arange(start[area], start[area + 1]) for area in areas)])]

    partition = system.partition
    starts = (partition.bus_start, partition.bus_start, partition.branch_start, partition.breaker_start)
    part = State(
        *map(select_rows, (state.buses, state.energized, state.branches, state.breakers), starts), state.rejections
    )
    values = export_values(system, part, file_format, areas)
    assert len(values) == 5 * len(part.buses) + 5 * len(part.branches) + len(part.breakers)
    assert values.items() <= export_values(system, state, file_format).items()


def test_json_names_last_reports_flags_and_rejections(system):
    current = concatenate_states([create_unknown_area_state(system.partition, area) for area in range(5)])
    current.breakers["flags"], current.breakers["last_report_position"] = ValueFlag.CONFLICT, 2
    current.breakers["last_report_time_us"], current.breakers["evidence_age_us"] = AS_OF_US, 6_000_500
    current = replace(current, rejections=np.array([(AS_OF_US, 4, RejectionReason.REVERSED)], REJECTION_DTYPE))
    document = json.loads(JsonEncoder(system).encode(current, None, {"stale": True}))
    bus, breaker = document["buses"][0], document["breakers"][0]
    assert (document["stale"], bus["id"], bus["name"], bus["voltage_pu"]["value"]) == (True, 1, NAME, None)
    assert breaker["position"] == {"value": None, "label": "unknown", "reason": "no_frame", "flags": ["conflict"]}
    assert (breaker["last_reported_position"], breaker["evidence_age_ms"]) == ("closed", 6000.5)
    assert parse_time(breaker["last_reported_time"]) == AS_OF_US
    assert document["rejected_sensors"] == [
        {"id": system.sensors.id[4].decode(), "reason": "reversed", "since": EVENT_TIME}
    ]


def test_the_matpower_case_solves_to_the_estimate(system, state, tmp_path):
    text = export_state(system, state, None, 7, AS_OF_US, "matpower").decode()
    assert "mpc.gridtwin.version = 7;" in text
    assert "'observed' 'observed'" in text
    grid = load_text(tmp_path, text)
    assert grid.buses.name[0].decode() == NAME.replace("\n", " ")
    expected = solve_power_flow(system.grid).voltage_pu[np.argsort(system.grid.buses.id)]
    np.testing.assert_allclose(solve_power_flow(grid).voltage_pu, expected, atol=1e-5)


def test_matpower_marks_unknown_values_and_needs_all_areas(system, state):
    state.buses["label"][system.grid.buses.id == 1] = Label.UNKNOWN
    first_row = (
        export_state(system, state, None, 7, AS_OF_US, "matpower").decode().partition("mpc.bus = [\n")[2].split()
    )
    assert [first_row[column] for column in (2, 3, 7, 8)] == ["NaN"] * 4
    with pytest.raises(InvalidInputError, match="needs all 5 areas"):
        export_state(system, state, [0], 7, AS_OF_US, "matpower")
