"""The provenance of elements in a node-breaker substation, from readings that a test supplies."""

import numpy as np

from gridtwin.history.messages import Element
from gridtwin.history.provenance import REASON_EXPLANATIONS, ProvenanceSources
from gridtwin.model.sensors import MAX_READING_AGE_US, SensorKind
from gridtwin.model.state import Reason
from gridtwin.telemetry.layout import SLOT_DTYPE
from tests.estimation.support import create_case
from tests.topology.support import create_substations, estimate_offline, find_loaded_line


def test_every_reason_has_an_explanation():
    assert set(REASON_EXPLANATIONS) == set(Reason)


def test_a_meter_reading_beyond_its_age_limit_is_expired():
    """U511"""
    system = create_substations("double_busbar", "case14", 1)
    case, sources = create_case(system), ProvenanceSources(system, Element("branch", find_loaded_line(system)))
    states, frames = {0: estimate_offline(case)}, {0: case.get_frames()[0]}
    for age_us, expected in ((MAX_READING_AGE_US, "used"), (MAX_READING_AGE_US + 1, "expired")):
        slots = np.zeros(len(sources.sensors), SLOT_DTYPE)
        slots["stamp"], slots["value"] = (case.as_of_us - age_us) << 8, case.value[sources.sensors]
        readings = sources.describe_provenance(1, case.as_of_us, states, frames, slots).readings
        assert {item.status for item in readings if item.kind == SensorKind.P_FLOW_MW.name.lower()} == {expected}
