"""Tests whether the wrong answers of generated instances are undecidable.

    python -m benchmarks.replay.twins --networks held_out 460222 460248

A *twin* is a history of the model's grid with correct sensors: it has the positions and settings that the instance's
sensors report, and any injections. An instance is undecidable if a twin reproduces every noise-free reading within
MAX_MISFIT_SIGMAS, from the start until its last wrong answer, and each of these answers is right in the twin.
An inferred value that the true topology leaves undetermined is right only if the twin's readings determine it.
The exit status is 1 if an instance has a wrong answer that is not shown to be undecidable.
"""

import argparse
import asyncio
import sys
from dataclasses import dataclass
from types import SimpleNamespace

import numpy as np

from benchmarks.replay.instances import (
    add_space_arguments,
    create_space,
    list_past_times,
    replay_instance,
    select_sample,
)
from benchmarks.replay.pipeline import START_US, PipelineOptions
from gridtwin.model.grid import Grid
from gridtwin.model.sensors import FIRST_BRANCH_KIND, Position, SensorKind
from gridtwin.model.settings import apply_settings, create_unknown_settings
from gridtwin.simulator.instances import create_instance
from gridtwin.simulator.tables import find_active
from gridtwin.verification.accuracy import SampleEvaluation
from gridtwin.verification.false_values import FALSE_VALUE_SIGMAS, MIN_FALSE_ERRORS, check_durations, check_past_state
from gridtwin.verification.field import flatten_tables, get_true_quantities, get_true_voltages
from gridtwin.verification.network import find_components, find_supplied_buses, get_kind_offsets, get_sensor_rows
from gridtwin.verification.records import ERROR_DTYPE, MAX_DURATIONS_S
from gridtwin.verification.reference import estimate_reference, wrap_angle
from gridtwin.verification.summary import Findings

MAX_MISFIT_SIGMAS = 3.0
MAX_FIT_COUNT = 60
PRIOR_SIGMA_RATIO = 300.0


@dataclass(frozen=True)
class TwinState:
    quantities: np.ndarray
    """The reference estimator's quantity vector."""
    positions: np.ndarray
    is_energized: np.ndarray
    misfit_sigmas: float
    """The largest difference from a noise-free reading."""
    grid: Grid
    is_closed: np.ndarray


@dataclass(frozen=True)
class Verdict:
    wrong_answer_count: int
    unexplained_count: int
    """Of the wrong answers, those that are wrong in the twin too."""
    misfit_sigmas: float

    @property
    def is_undecidable(self):
        return self.wrong_answer_count > 0 == self.unexplained_count and self.misfit_sigmas <= MAX_MISFIT_SIGMAS


def compute_noise_free_readings(simulation, row):
    """Return what each sensor reads during the true state `row`, with its fault and without its noise.

    A gateway that is offline throughout sends nothing, so its sensors count as correct.
    """
    tables = simulation.tables
    values = tables.truth[row, tables.sensors["column"]].astype(np.float64)
    active = tables.corruptions[find_active(tables.corruptions, row)]
    start_us, end_us = np.append(simulation.flow_times_us, simulation.end_us)[row : row + 2]
    periods, gateways = simulation.get_offline_periods(), simulation.system.sensors.gateway_index
    offline = periods["gateway_index"][(periods["start_us"] <= start_us) & (end_us <= periods["end_us"])]
    active = active[~np.isin(gateways[active["sensor_index"]], offline)]
    sources = tables.truth[np.where(active["is_frozen"], active["start_row"], row), active["column"]]
    values[active["sensor_index"]] = active["gain"] * sources + active["bias"]
    return values


def create_virtual_sensors(grid, rows, sigmas):
    """Return what the reference estimator needs of one sensor for each of these `rows` of the quantity vector."""
    offsets = get_kind_offsets(grid)
    kinds = np.searchsorted(offsets, rows, side="right") - 1
    elements, sides = np.divmod(rows - offsets[kinds], np.where(kinds >= FIRST_BRANCH_KIND, 2, 1))
    return SimpleNamespace(kind=kinds, element_index=elements, side=sides, sigma=sigmas, deadband=np.zeros(len(rows)))


def get_error_limits(grid, false_values):
    limits = MIN_FALSE_ERRORS.repeat(np.diff(get_kind_offsets(grid)))[false_values["index"]]
    return np.maximum(FALSE_VALUE_SIGMAS * false_values["sigma"], limits)


def fit_twin_state(simulation, row, false_values):
    """Fit the readings of the true state `row` and, as far as they permit, the published `false_values`."""
    system, sensors, values = simulation.system, simulation.system.sensors, compute_noise_free_readings(simulation, row)
    truth, breakers = simulation.get_truth(int(simulation.flow_times_us[row])), system.breakers
    is_setting = sensors.kind > SensorKind.BREAKER
    settings = create_unknown_settings(system, system.sensor_target_index[is_setting])
    settings["value"] = values[is_setting]
    grid, positions = apply_settings(system.grid, settings), values[breakers.sensor_index]
    is_closed = np.column_stack([grid.branches.is_from_closed, grid.branches.is_to_closed])
    is_closed[breakers.branch_index, breakers.side] = positions == Position.CLOSED
    islands = find_components(grid, is_closed.all(axis=1))
    is_energized = find_supplied_buses(grid, islands) & np.isin(islands, islands[truth.is_energized])

    used = np.flatnonzero((sensors.kind < SensorKind.BREAKER) & np.isfinite(values))
    offsets, kinds = get_kind_offsets(grid), sensors.kind[used]
    # A twin needs definite values where the readings leave a choice. Weak priors choose the first true injections.
    injections = np.arange(offsets[SensorKind.P_INJECTION_MW], offsets[SensorKind.P_FLOW_MW])
    priors = get_true_quantities(grid, simulation.get_truth(simulation.start_time_us))[injections]
    prior_sigma = PRIOR_SIGMA_RATIO * np.median(sensors.sigma[used][kinds == SensorKind.P_FLOW_MW])
    rows = np.concatenate([get_sensor_rows(grid, sensors, used), false_values["index"], injections])
    targets = np.concatenate([values[used], false_values["value"], priors])
    sigmas = np.concatenate(
        [
            sensors.sigma[used],
            get_error_limits(grid, false_values) / MAX_MISFIT_SIGMAS,
            np.full(len(priors), prior_sigma),
        ]
    )
    virtual = create_virtual_sensors(grid, rows, sigmas.copy())
    is_angle, stop, states = virtual.kind == SensorKind.ANGLE_DEG, len(rows) - len(priors), []
    for _ in range(MAX_FIT_COUNT):
        fit = estimate_reference(
            grid,
            virtual,
            is_closed,
            np.arange(len(rows)),
            targets,
            is_energized=is_energized,
            initial_voltage=get_true_voltages(truth),
        )
        residuals = targets - fit.value[rows]
        residuals[is_angle] = wrap_angle(residuals[is_angle], 180.0)
        residuals[is_angle & ~is_energized[virtual.element_index * is_angle]] = 0.0  # A dead bus has no angle.
        scores = np.nan_to_num(np.abs(residuals) / sigmas, nan=np.inf, posinf=np.inf)[:stop]
        misfit_sigmas = float(scores[: len(used)].max())
        states.append((scores.max(), TwinState(fit.value, positions, is_energized, misfit_sigmas, grid, is_closed)))
        if not MAX_MISFIT_SIGMAS < scores.max() < 10 * MAX_MISFIT_SIGMAS:
            break
        # Least squares do not minimize the largest misfit, so the rows near the limit gain weight.
        virtual.sigma[:stop] /= np.maximum(scores / (0.9 * MAX_MISFIT_SIGMAS), 1.0)
    return min(states, key=lambda item: item[0])[1]


def find_determined_quantities(simulation, twin, sample):
    """Return which rows of the quantity vector the sensors that `sample` had determine in `twin`."""
    sensors, truth = simulation.system.sensors, simulation.get_truth(sample.as_of_us)
    used = simulation.get_delivered_readings(sample.as_of_us, sample.received_at_us)[0].sensor_index
    used = used[sensors.kind[used] < SensorKind.BREAKER]
    values = twin.quantities[get_sensor_rows(twin.grid, sensors, used)]
    estimate = estimate_reference(
        twin.grid,
        sensors,
        twin.is_closed,
        used[np.isfinite(values)],
        values[np.isfinite(values)],
        is_energized=twin.is_energized,
        initial_voltage=get_true_voltages(truth),
    )
    return np.isfinite(estimate.value)


def count_unexplained_errors(simulation, twin, tables, sample):
    """`tables` are the false values, wrong breakers and wrong energizations of one state.

    A value whose `true_value` is NaN is an invented one of `sample`. A twin can be fitted to any undetermined value.
    """
    (values, breakers, buses), grid = tables, simulation.system.grid
    is_determined = np.isfinite(values["true_value"])
    if not is_determined.all():
        is_determined |= find_determined_quantities(simulation, twin, sample)[values["index"]]
    is_right = [
        is_determined & (np.abs(values["value"] - twin.quantities[values["index"]]) <= get_error_limits(grid, values)),
        breakers["value"] == twin.positions[breakers["index"]],
        (buses["value"] > 0) == twin.is_energized[buses["index"]],
    ]
    return int(np.count_nonzero(~np.concatenate(is_right)))


def list_invented_values(simulation, sample):
    rows, state = np.flatnonzero(SampleEvaluation(simulation, sample).find_invented_values()), sample.state
    values = np.zeros(len(rows), ERROR_DTYPE)
    values["index"], values["true_value"] = rows, np.nan
    for name in ("value", "sigma"):
        values[name] = flatten_tables(simulation.system.grid, state.buses[name], state.branches[name])[rows]
    return values


async def list_wrong_answers(instance):
    """Return (as-of time, error tables) for the errors that last too long, and for those of the past states.

    The sample's inferred values that the true topology leaves undetermined count too. Also return that sample.
    """
    simulation, pipelines, samples = instance.simulation, set(), []
    options = PipelineOptions(100.0, keeps_entries=True)

    def record_version(pipeline, sample, _frames):
        pipelines.add(pipeline)
        samples.append(sample)

    _, versions = await replay_instance(instance, options, record_version)
    times_us, (pipeline,) = np.array([version.received_at_us for version in versions]), pipelines
    lasting = [
        [*check_durations(simulation, name, times_us, [version.tables[table] for version in versions], Findings())]
        for table, name in enumerate(MAX_DURATIONS_S)
    ]
    answers = [
        (
            version.as_of_us,
            [table[np.isin(table["index"], rows)] for table, rows in zip(version.tables, lasting, strict=True)],
        )
        for version in versions
    ]
    sample = select_sample(instance, samples)
    answers.append((sample.as_of_us, [list_invented_values(simulation, sample), *[np.zeros(0, ERROR_DTYPE)] * 2]))
    for time_us in list_past_times(instance):
        state = pipeline.compute_past_state(time_us)
        answers.append((time_us, check_past_state(simulation, state, time_us, simulation.end_us, Findings())))
    return [(time_us, tables) for time_us, tables in answers if any(map(len, tables))], sample


async def judge_instance(instance):
    simulation, (answers, sample) = instance.simulation, await list_wrong_answers(instance)
    rows = np.searchsorted(simulation.flow_times_us, [time_us for time_us, _ in answers], side="right") - 1
    history = []
    for row in range(rows.max(initial=-1) + 1):
        false_values = [tables[0] for (_, tables), other in zip(answers, rows, strict=True) if other == row]
        history.append(fit_twin_state(simulation, row, np.concatenate([np.zeros(0, ERROR_DTYPE), *false_values])))
    return Verdict(
        sum(len(table) for _, tables in answers for table in tables),
        sum(
            count_unexplained_errors(simulation, history[row], tables, sample)
            for row, (_, tables) in zip(rows, answers, strict=True)
        ),
        max((state.misfit_sigmas for state in history), default=0.0),
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("seeds", type=int, nargs="+")
    add_space_arguments(parser)
    arguments, has_failure = parser.parse_args(), False
    for seed in arguments.seeds:
        instance = create_instance(seed, START_US, create_space(arguments))
        verdict = asyncio.run(judge_instance(instance))
        outcome = "undecidable" if verdict.is_undecidable else "FAILS" if verdict.wrong_answer_count else "holds"
        print(f"seed {seed}: {'+'.join(instance.faults)}: {outcome}; {verdict}", flush=True)
        has_failure |= outcome == "FAILS"
    return has_failure


if __name__ == "__main__":
    sys.exit(main())
