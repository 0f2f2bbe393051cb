"""A correct version passes the checks on states, and each planted error fails the matching one."""

import numpy as np
import pytest

from gridtwin.model.sensors import Position
from gridtwin.model.state import Label
from gridtwin.verification.accuracy import SampleEvaluation
from gridtwin.verification.check_inspector import check_observed_labels
from gridtwin.verification.false_values import check_past_state

OUTAGE_S = 9.0
"""A quarter of the gateways has been offline for 8 s."""


def check_sample(simulation, sample):
    field = simulation
    evaluation = SampleEvaluation(field, sample)
    findings = check_observed_labels(simulation, evaluation)
    evaluation.check_inferred_labels(findings)
    check_past_state(field, sample.state, sample.as_of_us, sample.received_at_us, findings)
    evaluation.measure(findings)
    return findings


def get_violated(findings):
    return {promise for promise, count in findings.violation_counts.items() if count}


def find_first(mask):
    return tuple(np.argwhere(mask)[0])


def find_tie(system, state):
    branches = system.grid.branches
    areas = np.searchsorted(system.partition.bus_start, [branches.from_bus_index, branches.to_bus_index], side="right")
    angles = state.buses["value"][[branches.from_bus_index, branches.to_bus_index], 1]
    return find_first(
        (areas[0] != areas[1]) & np.isfinite(angles).all(axis=0) & (abs(state.branches["value"][:, 0]) > 1)
    )[0]


def show_zero_for_unknown(system, state):
    state.buses["value"][find_first(state.buses["label"] == Label.UNKNOWN)] = 0.0


def drop_sigma(system, state):
    state.branches["sigma"][find_first(state.branches["label"] == Label.OBSERVED)] = np.nan


def keep_position_of_unknown_breaker(system, state):
    state.breakers["position"][find_first(state.breakers["label"] == Label.UNKNOWN)] = Position.CLOSED


def label_inferred_as_observed(system, state):
    state.buses["label"][find_first(state.buses["label"] == Label.INFERRED)] = Label.OBSERVED


def infer_from_prior(system, state):
    state.buses[find_first(state.buses["label"][:, :1] == Label.UNKNOWN)] = (1.0, 0.01, Label.INFERRED, 0, 0)


def trust_silent_breaker(system, state):
    state.breakers[state.breakers["label"] == Label.UNKNOWN] = state.breakers[
        find_first(state.breakers["position"] == Position.CLOSED)
    ]


def trust_expired_evidence(system, state):
    state.breakers["evidence_age_us"][find_first(state.breakers["label"] == Label.OBSERVED)] = 5_010_000


def show_flow_through_open_breaker(system, state):
    has_flow = np.abs(state.branches["value"][system.breakers.branch_index, 0]) > 1
    row = find_first((state.breakers["label"] == Label.OBSERVED) & has_flow)
    state.breakers["position"][row] = state.breakers["last_report_position"][row] = Position.OPEN


def publish_diverged_value(system, state):
    """No branch equation involves a bus whose flows are unknown, so only ground truth reveals it."""
    state.branches[:] = (np.nan, np.nan, Label.UNKNOWN, 0, 0)
    state.buses["value"][find_first(state.buses["label"][:, :1] == Label.OBSERVED)] = 1.5


def unbalance_bus(system, state):
    state.buses["value"][:, 2] += 0.11


def disagree_on_tie_flow(system, state):
    """Each side still balances by itself."""
    tie = find_tie(system, state)
    state.branches["value"][tie, 2] += 0.15
    state.buses["value"][system.grid.branches.to_bus_index[tie], 2] += 0.15


def disagree_on_boundary_angle(system, state):
    state.buses["value"][system.grid.branches.to_bus_index[find_tie(system, state)], 1] += 0.05


@pytest.mark.parametrize("offset_s", [0.5, OUTAGE_S])
def test_correct_version_passes(simulation, create_sample, offset_s):
    findings = check_sample(simulation, create_sample(offset_s))
    assert findings.violation_counts == {"P4": 0, "P5": 0, "P11": 0}, findings.examples
    assert findings.maxima["worst_error_ratio"] == pytest.approx(1, abs=0.01)
    assert findings.sums["covered_value_count"] == findings.sums["determinable_value_count"] > 1000


@pytest.mark.parametrize(
    ("plant_error", "promise"),
    [
        (show_zero_for_unknown, "P4"),
        (drop_sigma, "P4"),
        (keep_position_of_unknown_breaker, "P4"),
        (label_inferred_as_observed, "P5"),
        (infer_from_prior, "P5"),
        (trust_silent_breaker, "P5"),
        (trust_expired_evidence, "P5"),
        (show_flow_through_open_breaker, "P5"),
        (publish_diverged_value, "P5"),
        (unbalance_bus, "P11"),
        (disagree_on_tie_flow, "P11"),
        (disagree_on_boundary_angle, "P11"),
    ],
)
def test_planted_error_is_found(simulation, create_sample, plant_error, promise):
    sample = create_sample(OUTAGE_S)
    plant_error(simulation.system, sample.state)
    assert get_violated(check_sample(simulation, sample)) == {promise}


def test_figures_reveal_errors_withheld_values_and_inflated_sigmas(simulation, create_sample):
    sample = create_sample(0.5)
    correct = check_sample(simulation, sample).sums
    sample.state.buses["sigma"] *= 3
    sample.state.branches["sigma"] *= 3
    inflated = check_sample(simulation, sample).sums
    assert inflated["one_sigma_count"] > 1.2 * correct["one_sigma_count"]

    sample.state.buses["value"][:, 0] += 0.05
    sample.state.branches[::10] = (np.nan, np.nan, Label.UNKNOWN, 0, 0)
    degraded = check_sample(simulation, sample)
    assert degraded.maxima["worst_error_ratio"] > 1.5
    assert degraded.sums["covered_value_count"] < 0.99 * degraded.sums["determinable_value_count"]
    assert degraded.sums["three_sigma_count"] < 0.99 * degraded.sums["published_value_count"]


@pytest.mark.parametrize(("omitted_mw", "expected"), [(np.nan, set()), (1.0, set()), (0.0, {"P11"}), (2.0, {"P11"})])
def test_the_balance_includes_branches_that_a_model_change_added(simulation, create_sample, omitted_mw, expected):
    sample = create_sample(0.5)
    bus = np.argmax(np.abs(sample.state.buses["value"][:, 2]))
    sample.state.buses["value"][bus, 2] += 1
    sample.omitted_flows = np.zeros((len(sample.state.buses), 2))
    sample.omitted_flows[bus, 0] = omitted_mw
    assert get_violated(check_sample(simulation, sample)) == expected
