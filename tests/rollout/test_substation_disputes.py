"""A dispute about a node-breaker gateway outlasts a handover, although a reduced system lacks switches' sensors."""

from dataclasses import replace

import numpy as np
import pytest

from gridtwin.estimation.checkpoints import Section, encode_section, read_section
from gridtwin.estimation.explanations.disputes import DISPUTE_DTYPE, DisputeTracker
from gridtwin.model.assembly import build_system
from gridtwin.model.catalog import get_sensor_keys
from gridtwin.model.sensors import SensorKind
from gridtwin.model.tables import select_rows
from gridtwin.rollout.handovers import create_handover
from gridtwin.rollout.successor import build_successor
from gridtwin.topology.groups import SwitchGroups
from gridtwin.topology.reduced_system import reduce_system
from tests.topology.support import Workers, create_substations


@pytest.fixture(scope="module")
def system():
    """Each gateway's first sensor is a status that the reduced system lacks."""
    original = create_substations(area_count=1)
    system = build_system(original.grid, select_rows(original.sensors, np.arange(len(original.sensors))[::-1]), 1)
    assert (system.sensors.kind[system.gateway_sensor_start[:-1]] == SensorKind.BREAKER).all()
    return system


def create_reduced_system(system, is_expanded):
    groups = SwitchGroups(system)
    return reduce_system(groups, groups.is_irreducible | is_expanded).system


def dispute_all_gateways(system):
    records, tracker = np.zeros(len(system.sensors.gateway_id), DISPUTE_DTYPE), DisputeTracker()
    records["sensor_key"] = get_sensor_keys(system, system.gateway_sensor_start[1:] - 1)
    tracker.load_disputes(system, records.tobytes())
    return tracker.encode_disputes(system)


def list_disputed_gateways(system, payload):
    tracker = DisputeTracker()
    tracker.load_disputes(system, payload)
    return sorted(system.sensors.gateway_id[list(tracker.disputes)].tolist())


def test_a_dispute_outlasts_the_reduction_of_its_substation(system):
    payload = dispute_all_gateways(create_reduced_system(system, True))
    disputed_ids = list_disputed_gateways(create_reduced_system(system, False), payload)
    assert disputed_ids == sorted(system.sensors.gateway_id.tolist())


def test_a_dispute_in_a_reduced_substation_outlasts_a_model_change(system):
    new = build_successor(system, system.grid, replace(system.sensors, sigma=2 * system.sensors.sigma))
    workers = Workers(system, 1)
    workers.run(1)
    section = encode_section(Section.DISPUTES, dispute_all_gateways(create_reduced_system(system, False)))
    _, checkpoint = create_handover({0: (workers.states[0], workers.checkpoints[0] + section)}, 0, system, new)
    disputed_ids = list_disputed_gateways(create_reduced_system(new, False), read_section(checkpoint, Section.DISPUTES))
    assert disputed_ids == sorted(system.sensors.gateway_id.tolist())
