"""A model change makes no value more certain, also if it moves the elements of a doubt to another area."""

from types import SimpleNamespace

import numpy as np
import pytest

from gridtwin.errors import UnavailableError
from gridtwin.estimation.checkpoints import Section, encode_section, read_section
from gridtwin.estimation.explanations.disputes import DISPUTE_DTYPE
from gridtwin.history.estimator import split_state
from gridtwin.model.catalog import get_sensor_keys
from gridtwin.model.sensors import SensorKind
from gridtwin.model.system import get_gateway_areas
from gridtwin.pipeline import moved_elements
from gridtwin.rollout.handovers import create_handover
from gridtwin.rollout.states import list_source_areas
from gridtwin.rollout.successor import build_successor
from gridtwin.verification.model_edits import EditedModel
from tests.estimation.test_checkpoints import FAULTS, assert_no_value_is_more_certain, list_labels
from tests.estimation.timeline import LOADS, Timeline, create_ring_system


def find_gateway(system, bus_id):
    return system.sensors.gateway_id.tolist().index(f"g{bus_id}".encode())


def get_area(system, bus_id):
    return int(get_gateway_areas(system)[find_gateway(system, bus_id)])


def move_bus(system, bus_id):
    """Return a successor in which a sensor ties the gateway of `bus_id` to two gateways of another area."""
    for first in LOADS:
        partners = [item for item in LOADS if item not in (6, 10) and get_area(system, item) == get_area(system, first)]
        if get_area(system, first) != get_area(system, bus_id) and len(partners) > 1:
            model = EditedModel(system.grid, system.sensors)
            for item in partners[:2]:
                model = model.add_sensor(f"tie{item}", f"g{bus_id}", SensorKind.VOLTAGE_PU, item, 0.002)
            successor = build_successor(system, model.grid, model.sensors)
            assert get_area(successor, bus_id) == get_area(system, first)
            return successor
    raise AssertionError(f"no area can take {bus_id=}")


def list_sources(timeline):
    sample = timeline.samples[-1]
    return list(zip(split_state(timeline.system, sample.state), sample.checkpoints, strict=True))


def create_handovers(sources, old, new):
    return [
        create_handover({item: sources[item] for item in list_source_areas(area, old, new)}, area, old, new)
        for area in range(len(sources))
    ]


def sort_rows(system, state):
    breakers, branch_id = system.breakers, system.grid.branches.id
    buses = np.argsort(system.grid.buses.id)
    return SimpleNamespace(
        buses=state.buses[buses],
        energized=state.energized[buses],
        branches=state.branches[np.argsort(branch_id)],
        breakers=state.breakers[np.lexsort((breakers.side, branch_id[breakers.branch_index]))],
    )


@pytest.mark.parametrize("fault", ["stuck", "reversed"])
def test_doubts_follow_their_bus_to_another_area(fault):
    apply_fault, omitted = FAULTS[fault]
    old = Timeline(create_ring_system(3, omitted=omitted))
    healthy = old.advance(2)
    apply_fault(old)
    before = old.advance(15)
    assert (list_labels(before) != list_labels(healthy)).any()
    new = Timeline(move_bus(old.system, 6), seed=1)
    new.time_s = old.time_s
    apply_fault(new)
    for area, handover in enumerate(create_handovers(list_sources(old), old.system, new.system)):
        new.estimator.adopt(area, *handover)
    new.advance(3)
    for sample in new.samples:
        assert_no_value_is_more_certain(sort_rows(old.system, before), sort_rows(new.system, sample.state))


@pytest.fixture(scope="module")
def timeline():
    timeline = Timeline(create_ring_system(3))
    timeline.advance(0.2)
    return timeline


@pytest.mark.parametrize("is_moved", [False, True])
def test_a_dispute_outlasts_the_key_of_its_gateways_first_sensor(timeline, is_moved):
    old = timeline.system
    first_row = old.gateway_sensor_start[find_gateway(old, 2)]
    model = EditedModel(old.grid, old.sensors).remove_sensors(np.arange(len(old.sensors)) == first_row)
    new = move_bus(old, 2) if is_moved else build_successor(old, model.grid, model.sensors)
    section = encode_section(Section.DISPUTES, np.array([(first_row, 1, 2, 3)], DISPUTE_DTYPE).tobytes())
    sources = [(state, checkpoint + section) for state, checkpoint in list_sources(timeline)]
    expected_key = get_sensor_keys(new, new.gateway_sensor_start[find_gateway(new, 2)])
    assert expected_key != first_row
    for _, checkpoint in create_handovers(sources, old, new):
        disputes = np.frombuffer(read_section(checkpoint, Section.DISPUTES), DISPUTE_DTYPE)
        assert set(disputes.tolist()) == {(expected_key, 1, 2, 3)}


async def test_an_area_that_gains_elements_waits_for_all_their_checkpoints(timeline, monkeypatch):
    old, sources, failures = timeline.system, list_sources(timeline), [UnavailableError("no quorum")]
    new = move_bus(old, 6)

    async def read_areas(_, areas):
        if areas == [get_area(old, 6)] and failures:
            raise failures.pop()
        return [SimpleNamespace(area=areas[0], checkpoint=sources[areas[0]][1])]

    monkeypatch.setattr(moved_elements, "decode_area", lambda record: sources[record.area][0])
    reader = SimpleNamespace(read_areas=read_areas)
    handovers = await moved_elements.read_merged_handovers(reader, None, range(3), old, new)
    area = get_area(new, 6)
    assert not failures
    assert handovers[area][1] == create_handovers(sources, old, new)[area][1]
