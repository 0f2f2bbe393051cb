"""Compares what-ifs on an estimate from noisy readings with the same outages applied to ground truth.

Usage: PYTHONPATH=. python experiments/compare_what_if_with_truth.py BUS_COUNT PARAMETER_ERROR JOB_COUNT

True loads differ from the schedule by 3% and true impedances from the model by PARAMETER_ERROR, each at random. The
flows after one outage come from the power flow library. Ground truth has no relays, so a true cascade is this
project's cascade on the true grid and its exact state: it measures the effect of the inputs' errors, not the model's.
"""

import sys
from dataclasses import replace

import numpy as np

from gridtwin.model.grid import BranchKind
from gridtwin.model.power_flow import solve_power_flow
from tests.estimation.support import create_case, create_system, replace_branches
from tests.whatif.cases import create_exact_state, run_actions


def format_percentiles(values):
    return "p50 {:.3f}, p95 {:.3f}, max {:.3f}".format(*np.percentile(values, [50, 95, 100]))


def compare_flows(system, state, true_grid, load_p_mw, rows):
    branches, errors_mw, changes_mw = system.grid.branches, [], []
    row_of_id = {branch_id: row for row, branch_id in enumerate(branches.id.tolist())}
    for row in rows:
        result = run_actions(system, state, [("lose_branch", int(branches.id[row]))])
        if len(result.steps) > 1 or result.island_count > 1 or not result.flow_changes:
            continue
        is_closed = np.arange(len(branches)) != row
        truth = solve_power_flow(true_grid, is_from_closed=is_closed, is_to_closed=is_closed, load_p_mw=load_p_mw)
        true_mw = truth.from_power_mva.real[[row_of_id[item.branch_id] for item in result.flow_changes]]
        errors_mw.append(np.abs([item.p_from_mw for item in result.flow_changes] - true_mw).max())
        known = [item for item in result.flow_changes if item.base_p_from_mw is not None]
        changes_mw.append(max(abs(item.p_from_mw - item.base_p_from_mw) for item in known))
    print(f"{len(errors_mw)} single outages without a trip; largest change in MW: {format_percentiles(changes_mw)}")
    print(f"  largest error of a predicted flow in MW: {format_percentiles(errors_mw)}")


def compare_cascades(name, predicted_inputs, true_inputs, jobs):
    pairs = [(run_actions(*predicted_inputs, job), run_actions(*true_inputs, job)) for job in jobs]
    trips = [[{i for step in result.steps[1:] for i in step.opened_branch_ids} for result in pair] for pair in pairs]
    predicted_mw, true_mw = np.array([[result.lost_mw for result in pair] for pair in pairs]).T
    error_mw = np.abs(predicted_mw - true_mw)
    print(f"{name}: {len(jobs)} jobs, {sum(bool(true) for _, true in trips)} cascade in truth")
    print(f"  agree on whether any branch trips: {sum(bool(predicted) == bool(true) for predicted, true in trips)}")
    print(f"  trip the same branches: {sum(predicted == true for predicted, true in trips)}")
    print(f"  true trips predicted: {sum(len(p & t) for p, t in trips)} of {sum(len(t) for _, t in trips)}")
    print(f"  loss within 1 MW or 5%: {(error_mw <= np.maximum(1, 0.05 * true_mw)).sum()}")
    print(f"  true loss in MW: {format_percentiles(true_mw)}; error: {format_percentiles(error_mw)}", flush=True)


def main():
    bus_count, parameter_error, job_count = int(sys.argv[1]), float(sys.argv[2]), int(sys.argv[3])
    system, generator = create_system(bus_count, bus_count // 125, 37), np.random.default_rng(0)
    grid, branches = system.grid, system.grid.branches
    scales = 1 + parameter_error * np.clip(generator.standard_normal((2, len(branches))), -3, 3)
    true_grid = replace_branches(
        grid, resistance_pu=scales[0] * branches.resistance_pu, reactance_pu=scales[1] * branches.reactance_pu
    )
    load_p_mw = grid.buses.load_p_mw * generator.normal(1, 0.03, len(grid.buses))
    state = create_case(system, true_grid=true_grid, load_p_mw=load_p_mw).estimate()
    true_system = replace(system, grid=replace(true_grid, buses=replace(grid.buses, load_p_mw=load_p_mw)))
    true_inputs = true_system, create_exact_state(true_system)

    rows = np.flatnonzero(branches.kind != BranchKind.COUPLER)
    heaviest = rows[np.argsort(-np.abs(true_inputs[1].branches["value"][rows, 0]))[: len(rows) // 10]]
    compare_flows(system, state, true_grid, load_p_mw, generator.choice(heaviest, job_count, replace=False))
    for name, candidates, count in (("one of the heaviest tenth", heaviest, 1), ("40 random outages", rows, 40)):
        jobs = [generator.choice(branches.id[candidates], count, replace=False).tolist() for _ in range(job_count)]
        actions = [[("lose_branch", branch_id) for branch_id in job] for job in jobs]
        compare_cascades(name, (system, state), true_inputs, actions)


if __name__ == "__main__":
    main()
