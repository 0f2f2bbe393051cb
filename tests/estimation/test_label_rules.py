"""No label claims evidence that the frame lacks, whatever the earlier stages did."""

import numpy as np
import pytest

from gridtwin.estimation.publication.cells import create_cell_index
from gridtwin.estimation.publication.label_rules import enforce_label_rules
from gridtwin.estimation.stages.labelling import Labeller
from gridtwin.history.estimator import PastEstimate
from gridtwin.model.frame import Evidence
from gridtwin.model.sensors import MAX_READING_AGE_US, Position
from gridtwin.model.state import Label, Reason, concatenate_records, concatenate_states
from tests.estimation.timeline import END_BUSES, SPUR_ID, Timeline, create_ring_system, list_flow_sensors

UNUSABLE_EVIDENCE = [item for item in Evidence if item not in (Evidence.FRESH, Evidence.OVERRIDE)]


@pytest.mark.parametrize("side", [0, 1])
def test_a_doubted_report_that_has_expired_is_not_observed_when_a_neighbours_flow_confirms_it(side):
    timeline = Timeline(create_ring_system(area_count=3))
    timeline.advance(2)
    timeline.freeze_sensors("cb7from", "cb7to")
    timeline.switch_branch(7, False)
    timeline.advance(2)
    timeline.silent_gateways = {f"g{END_BUSES[7][side]}"}
    timeline.advance(6)
    timeline.switch_branch(7, True)
    for _ in range(10):
        breaker = timeline.advance(0.1).breakers[timeline.find_breaker(7, side)]
        assert breaker["evidence"] == Evidence.EXPIRED
        assert breaker["label"] != Label.OBSERVED
    assert breaker[["position", "reason"]].item() == (Position.CLOSED, Reason.INFERRED_FROM_FLOWS)
    assert [timeline.estimator.get_area(area).final_checks.unfounded_count for area in range(3)] == [0, 0, 0]


def label_everything_observed(state):
    for table in (state.buses, state.energized, state.branches, state.breakers):
        table["label"] = Label.OBSERVED
    return state


@pytest.mark.parametrize("area_count", [1, 3])
@pytest.mark.parametrize("interface", ["live", "past", "files"])
def test_every_interface_withholds_what_a_faulty_stage_labels_observed(interface, area_count, monkeypatch):
    timeline = Timeline(create_ring_system(area_count, omitted=["v3", "p5", *list_flow_sensors(1, 2, 3, 4)]))
    timeline.filters["cb7from"] = lambda _: Position.INTERMEDIATE
    timeline.advance(2)
    estimate_state = {
        "live": lambda: timeline.advance(0.1),
        "past": lambda: timeline.estimate_past(timeline.samples[-1], timeline.samples[-2]),
        "files": timeline.estimate_files,
    }[interface]
    expected = estimate_state()
    if interface == "past":
        monkeypatch.setattr(
            PastEstimate, "_withhold_contradicted_values", lambda _, state, *__: label_everything_observed(state)
        )
    else:
        label_estimate = Labeller.label_estimate
        monkeypatch.setattr(
            Labeller, "label_estimate", lambda *items: label_everything_observed(label_estimate(*items))
        )
    state = estimate_state()
    for name in ("buses", "energized", "branches", "breakers"):
        is_observed = getattr(expected, name)["label"] == Label.OBSERVED
        assert is_observed.any()
        assert not is_observed.all()
        np.testing.assert_array_equal(getattr(state, name)["label"], np.where(is_observed, Label.OBSERVED, 0))
    for table in (state.buses, state.branches):
        np.testing.assert_array_equal(np.isnan(table["value"]), table["label"] == Label.UNKNOWN)


class CheckedVersion:
    """A correct version with an open spur, and its frame."""

    def __init__(self):
        self.timeline = timeline = Timeline(create_ring_system(scanned_buses=[9], scan_period_s=10))
        timeline.switch_branch(SPUR_ID, False)
        self.state = concatenate_states([timeline.advance(1)])
        frame = timeline.samples[-1].frames[0]
        self.quantities, self.reports = concatenate_records([frame.quantities]), concatenate_records([frame.breakers])
        self._index = create_cell_index(timeline.system, range(1), 15_000_000)
        assert self.enforce_rules() == 0

    def enforce_rules(self):
        return enforce_label_rules(self._index, self.state, self.quantities, self.reports)

    def find_quantity(self, sensor_id):
        return self.timeline.system.sensor_target_index[self.timeline.sensor_ids == sensor_id].item()


@pytest.mark.parametrize(
    ("name", "value"),
    [
        *(("evidence", item) for item in (*UNUSABLE_EVIDENCE, Evidence.OVERRIDE)),
        ("evidence_age_us", MAX_READING_AGE_US + 1),
        ("position", Position.CLOSED),
    ],
)
def test_an_observed_position_needs_a_fresh_report_of_it(name, value):
    version = CheckedVersion()
    row = version.timeline.find_breaker(SPUR_ID, 0)
    version.reports[name][row] = value
    assert version.enforce_rules() == 1
    assert version.state.breakers[row][["position", "label", "reason"]].item() == (0, Label.UNKNOWN, Reason.NO_EVIDENCE)
    assert np.isnan(version.state.branches["value"][version.timeline.find_branch(SPUR_ID)]).all()


@pytest.mark.parametrize(("reason", "age_us"), [(Reason.OVERRIDE, 0), (Reason.INFERRED_FROM_FLOWS, 15_000_001)])
def test_an_inferred_position_needs_a_crew_report_or_unexpired_flows(reason, age_us):
    version = CheckedVersion()
    breaker = version.state.breakers[0]
    breaker["label"], breaker["reason"], breaker["evidence_age_us"] = Label.INFERRED, reason, age_us
    assert version.enforce_rules() == 1
    assert breaker["label"] == Label.UNKNOWN


@pytest.mark.parametrize(
    ("sensor_id", "age_s", "expected_count"),
    [("v2", 5.0, 0), ("v2", 5.1, 2), ("v9", 10.1, 0), ("v9", 15.1, 2), ("p1to", 5.1, 1), ("tap", 5.1, 1)],
)
def test_an_observed_value_needs_a_reading_within_the_limit_of_its_sensor(sensor_id, age_s, expected_count):
    version = CheckedVersion()
    version.quantities["newest_age_us"][version.find_quantity(sensor_id)] = round(age_s * 1e6)
    assert version.enforce_rules() == expected_count
    assert version.enforce_rules() == 0


@pytest.mark.parametrize(
    ("name", "value"),
    [("value", np.inf), ("sigma", np.nan), ("sigma", -1), ("sigma", np.inf), ("label", Label.UNKNOWN)],
)
def test_a_value_has_a_number_exactly_if_it_is_known(name, value):
    version = CheckedVersion()
    version.state.branches[name][0, 1] = value
    assert version.enforce_rules() == 1
    cells = version.state.branches[0, [1, 4]]
    assert (cells["label"] == Label.UNKNOWN).all()
    assert np.isnan([cells["value"], cells["sigma"]]).all()
