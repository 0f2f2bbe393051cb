import json
from dataclasses import replace

import numpy as np
import pytest

from gridtwin.errors import InvalidInputError
from gridtwin.model.assembly import build_system
from gridtwin.model.partitioning import partition_graph
from gridtwin.model.sensors import FIRST_BRANCH_KIND, SensorKind
from gridtwin.model.storage import compute_content_hash, load_system, save_system
from gridtwin.model.tables import select_rows
from gridtwin.model.times import format_time, parse_time
from gridtwin.model.validation import find_home_buses
from gridtwin.simulator.placement import create_sensors
from gridtwin.simulator.synthetic import create_synthetic_grid


@pytest.fixture(scope="module")
def inputs():
    grid = create_synthetic_grid(600, 3)
    return grid, create_sensors(grid, 9000, 60, 3)


def get_areas(start):
    return np.repeat(np.arange(len(start) - 1), np.diff(start))


def describe_sensors(grid, sensors):
    element_id = np.concatenate([grid.buses.id, grid.branches.id])[
        sensors.element_index + (sensors.kind >= FIRST_BRANCH_KIND) * len(grid.buses)
    ]
    home_bus_id = grid.buses.id[find_home_buses(grid, sensors.kind, sensors.element_index, sensors.side)]
    order = np.argsort(sensors.gateway_id[sensors.gateway_index], kind="stable")
    columns = sensors.id, sensors.gateway_id[sensors.gateway_index], sensors.kind, element_id, home_bus_id
    return [column[order].tolist() for column in columns]


def check_merge_tree(merge_children, part_count):
    ranges = [(part, part + 1) for part in range(part_count)]
    for left, right in merge_children:
        assert ranges[left][1] == ranges[right][0]
        ranges.append((ranges[left][0], ranges[right][1]))
    assert ranges[-1] == (0, part_count)


@pytest.mark.parametrize("area_count", [1, 2, 7, 60, 1000])
def test_every_table_is_ordered_by_area(inputs, area_count):
    system = build_system(*inputs, area_count)
    grid, sensors, partition, quantities = system.grid, system.sensors, system.partition, system.quantities
    assert partition.area_count == min(area_count, 60)
    assert np.diff(partition.bus_start).min() > 0
    check_merge_tree(partition.merge_children, partition.area_count)
    bus_area = get_areas(partition.bus_start)
    assert np.array_equal(bus_area[grid.branches.from_bus_index], get_areas(partition.branch_start))
    sensor_area = bus_area[find_home_buses(grid, sensors.kind, sensors.element_index, sensors.side)]
    assert np.array_equal(get_areas(partition.gateway_start)[sensors.gateway_index], sensor_area)
    assert np.array_equal(get_areas(system.gateway_sensor_start), sensors.gateway_index)
    assert len(set(zip(grid.buses.substation_index, bus_area, strict=True))) == len(grid.substations)

    is_breaker = sensors.kind == SensorKind.BREAKER
    for is_selected, start, element, side in (
        (~is_breaker, partition.quantity_start, quantities.element_index, quantities.side),
        (is_breaker, partition.breaker_start, system.breakers.branch_index, system.breakers.side),
    ):
        target = system.sensor_target_index[is_selected]
        assert np.array_equal(get_areas(start)[target], sensor_area[is_selected])
        assert np.array_equal(element[target], sensors.element_index[is_selected])
        assert np.array_equal(side[target], sensors.side[is_selected])
    keys = list(
        zip(
            get_areas(partition.quantity_start), quantities.kind, quantities.element_index, quantities.side, strict=True
        )
    )
    assert keys == sorted(set(keys))
    assert describe_sensors(grid, sensors) == describe_sensors(*inputs)


@pytest.mark.parametrize("seed", range(20))
def test_disconnected_graphs_give_non_empty_parts(seed):
    random = np.random.default_rng(seed)
    vertex_count, part_count = random.integers(1, 200, 2)
    first, second = random.integers(0, vertex_count, (2, random.integers(0, vertex_count)), np.int32)
    part, merge_children = partition_graph(random.integers(1, 4, vertex_count) ** 4, first, second, part_count)
    assert set(part) == set(range(min(vertex_count, part_count)))
    check_merge_tree(merge_children, min(vertex_count, part_count))


def test_a_model_without_sensors_can_be_built(inputs):
    grid, sensors = inputs
    system = build_system(grid, select_rows(sensors, np.arange(0), gateway_id=sensors.gateway_id[:0]), 3)
    assert (system.partition.area_count, len(system.quantities)) == (3, 0)


def test_the_content_hash_covers_values(inputs):
    grid, sensors = inputs
    expected = build_system(grid, sensors, 5).content_hash
    assert build_system(grid, sensors, 5).content_hash == expected
    assert build_system(grid, replace(sensors, sigma=sensors.sigma * 2), 5).content_hash != expected


@pytest.mark.parametrize("sigma", [0, -1, np.nan, np.inf])
def test_an_invalid_sigma_names_its_sensor(inputs, sigma):
    grid, sensors = inputs
    with pytest.raises(InvalidInputError, match=f"sensor '{sensors.id[0].decode()}': sigma="):
        build_system(grid, replace(sensors, sigma=np.concatenate([[sigma], sensors.sigma[1:]])), 2)


def test_a_saved_system_is_loaded_unchanged_and_can_be_replaced(inputs, tmp_path):
    for area_count in (3, 1):
        system = build_system(*inputs, area_count)
        save_system(system, tmp_path)
        loaded = load_system(tmp_path)
        assert loaded.content_hash == compute_content_hash(loaded) == system.content_hash
    assert len(list(tmp_path.iterdir())) == 2


def test_corruption_and_other_format_versions_are_reported(small_system, tmp_path):
    save_system(small_system, tmp_path)
    (array_path,) = tmp_path.glob("*.bin")
    array_path.write_bytes(array_path.read_bytes()[:-1] + b"\1")
    with pytest.raises(InvalidInputError, match="is corrupt"):
        load_system(tmp_path)
    (tmp_path / "system.json").write_text(json.dumps({"format_version": 99}))
    with pytest.raises(InvalidInputError, match="format_version=99"):
        load_system(tmp_path)


def test_times_keep_microseconds_and_need_an_offset():
    for text in ("2027-01-08T12:00:00.250Z", "2027-01-08T12:00:00.250001Z"):
        assert format_time(parse_time(text)) == text
    assert parse_time("1970-01-01T01:00:01+01:00") == 1_000_000
    for text in ("2027-01-08T12:00:00", "yesterday", "0001-01-01T00:00:00+05:00"):
        with pytest.raises(InvalidInputError, match="as_of="):
            parse_time(text, "as_of")
