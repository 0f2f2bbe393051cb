"""The scenario's what-if load, and the check that each result comes from exactly one published version (P10)."""

import asyncio
import hashlib
from dataclasses import dataclass

import numpy as np

from gridtwin.client.operator import OperatorClient
from gridtwin.errors import GridtwinError
from gridtwin.model.grid import BranchKind
from gridtwin.model.state import Label, State, concatenate_states
from gridtwin.model.system import System
from gridtwin.model.times import get_system_time_us, parse_time
from gridtwin.protocol.what_if import Action, WhatIfJob, WhatIfResult
from gridtwin.simulator.simulation import Simulation
from gridtwin.verification.clock import get_request_times_us, sleep_until
from gridtwin.verification.histogram import NEVER_MS, build_histogram
from gridtwin.verification.model_projection import get_own_rows
from gridtwin.verification.soak import get_retained_start_us
from gridtwin.verification.summary import Findings

JOB_TIMEOUT_S = 20.0
"""Counted from the end of the run, plus one second for each job of a burst."""
REPEAT_COUNT = 2


def compute_state_sha256(state: State) -> str:
    """The documented `base_state_sha256`."""
    columns = []
    for table in (state.buses, state.branches):
        columns += [np.where(table["label"] == Label.UNKNOWN, 0.0, table["value"]).astype("<f8"), table["label"]]
    columns += [state.breakers["position"], np.nan_to_num(state.settings["value"]).astype("<f8")]
    return hashlib.sha256(b"".join(column.tobytes() for column in columns)).hexdigest()


def check_result(system: System, result: WhatIfResult, state: State, as_of_us: int, findings: Findings) -> None:
    """`state` and `as_of_us` are those of the version that `result` names."""
    findings.mark_checked("P10")
    context = f"the what-if on version={result.version}"
    if parse_time(result.as_of) != as_of_us:
        findings.add_violation("P4", f"{context} has as_of={result.as_of}; expected as_of_us={as_of_us}")
    if result.base_state_sha256 != compute_state_sha256(state):
        findings.add_violation("P10", f"{context} ran on a state that differs from that version")
    row_of_branch = {branch_id: row for row, branch_id in enumerate(system.grid.branches.id.tolist())}
    for change in result.flow_changes:
        value = state.branches[row_of_branch[change.branch_id], 0]["value"]
        if change.base_p_from_mw != (None if np.isnan(value) else value):
            findings.add_violation("P10", f"{context} has {change}; the version has p_from_mw={value}")
    if result.cannot_answer is not None:
        return
    unknown_sensors = system.breakers.sensor_index[state.breakers["label"] == Label.UNKNOWN]
    unlisted = {name.decode() for name in system.sensors.id[unknown_sensors]} - {
        item.id for item in result.assumed_breakers
    }
    if unlisted:
        findings.add_violation(
            "P10", f"{context} does not list {len(unlisted)} unknown breakers, such as {min(unlisted)}"
        )
    is_unknown = (state.buses["label"][:, 2:] == Label.UNKNOWN).any(axis=1) & ~system.grid.buses.is_zero_injection
    is_unknown &= (state.energized["label"] != Label.UNKNOWN) & (state.energized["value"] == 1)
    if missing := set(system.grid.buses.id[is_unknown].tolist()) - {item.bus_id for item in result.assumed_injections}:
        findings.add_violation(
            "P10", f"{context} does not list {len(missing)} unknown injections, such as bus {min(missing)}"
        )


@dataclass
class _Outcome:
    actions: list[Action]
    is_burst: bool
    time_us: int
    latency_ms: float = NEVER_MS
    job: WhatIfJob | None = None


class WhatIfLoad:
    def __init__(self, simulation: Simulation, client: OperatorClient, findings: Findings) -> None:
        self._simulation, self._client, self._findings = simulation, client, findings
        self._generator = np.random.default_rng([simulation.seed, 2])
        self._outcomes: list[_Outcome] = []
        truth = simulation.get_truth(simulation.start_time_us)
        is_candidate = truth.is_closed.all(axis=1) & (simulation.system.grid.branches.kind != BranchKind.COUPLER)
        self._flow_mw = np.abs(truth.branches[:, 0]) * is_candidate

    async def run(self) -> None:
        """Start each job at its scheduled time, whether or not earlier ones have finished."""
        simulation, clients = self._simulation, self._simulation.scenario.clients
        times_us = get_request_times_us(simulation, clients.what_ifs_per_s)
        burst_us = simulation.start_time_us + simulation.scenario.get_offset_us(clients.load_start_s)
        async with asyncio.TaskGroup() as group:
            for index, time_us in enumerate([*times_us, *[burst_us] * clients.what_if_burst_count]):
                self._outcomes.append(_Outcome(self._choose_actions(index % 2 == 1), index >= len(times_us), time_us))
                group.create_task(self._run_job(self._outcomes[-1]))

    def _choose_actions(self, is_severe: bool) -> list[Action]:
        """Lose one branch in each of several areas: a random one or, to provoke a cascade, the one with most flow."""
        system = self._simulation.system
        start, actions = system.partition.branch_start, []
        areas = self._generator.permutation(np.flatnonzero(np.diff(start)))
        for area in areas[: self._simulation.scenario.clients.what_if_area_count]:
            flow_mw = self._flow_mw[start[area] : start[area + 1]]
            row = np.argmax(flow_mw if is_severe else (flow_mw > 0) * self._generator.random(len(flow_mw)))
            actions.append(Action("lose_branch", int(system.grid.branches.id[start[area] + row])))
        return actions

    async def _run_job(self, outcome: _Outcome) -> None:
        await sleep_until(outcome.time_us)
        outcome.job = await self._request_job(outcome.actions, None)
        if outcome.job is not None and outcome.job.result is not None and outcome.job.result.cannot_answer is None:
            outcome.latency_ms = (get_system_time_us() - outcome.time_us) / 1000

    async def _request_job(self, actions: list[Action], version: int | None) -> WhatIfJob | None:
        simulation = self._simulation
        remaining_s = max(0.0, (simulation.end_us - get_system_time_us()) / 1e6)
        try:
            async with asyncio.timeout(remaining_s + JOB_TIMEOUT_S + simulation.scenario.clients.what_if_burst_count):
                job = await self._client.run_what_if(actions, version=version)
        except (GridtwinError, TimeoutError) as error:
            self._findings.add_note(f"a what-if failed: {error!r}")
            return None
        if job.result is None or job.result.cannot_answer:
            self._findings.add_note(f"a what-if has no answer: {job.result.cannot_answer if job.result else job.error}")
        return job

    async def check(self) -> None:
        """Call this after the run, because it decodes one whole version per job."""
        findings = self._findings
        for name, is_burst in (("what_if", False), ("what_if_burst", True)):
            findings.add_histogram(
                name, build_histogram([item.latency_ms for item in self._outcomes if item.is_burst == is_burst])
            )
        findings.add_sum("what_if_count", len(self._outcomes))
        findings.add_sum("unanswered_what_if_count", sum(item.latency_ms == NEVER_MS for item in self._outcomes))
        retained = [item for item in self._outcomes if item.time_us >= get_retained_start_us(self._simulation)]
        finished = [(item.job, item.job.result) for item in retained if item.job and item.job.result]
        # While unfinished jobs occupy the workers, a repetition would only time out.
        repeat_count = REPEAT_COUNT if all(item.job for item in self._outcomes) else 0
        repetitions = asyncio.gather(*(self._check_repetition(job) for job, _ in finished[:repeat_count]))
        for job, result in finished:
            findings.add_sum("cascading_what_if_count", len(result.steps) > 1)
            system, update = get_own_rows(self._simulation.system, await self._client.get_update(version=job.version))
            if result.version != job.version:
                findings.add_violation("P10", f"job {job.id} names version={job.version}, its result {result.version}")
            state = concatenate_states([update.get_state(area) for area in range(system.partition.area_count)])
            check_result(system, result, state, update.as_of_us, findings)
        await repetitions

    async def _check_repetition(self, job: WhatIfJob) -> None:
        """The order of the actions has no meaning, but another order is another job, which is computed again."""
        repeated = await self._request_job(job.actions[::-1], job.version)
        if repeated is not None and repeated.result not in (None, job.result):
            self._findings.add_violation("P10", f"jobs {job.id} and {repeated.id} are the same, but differ in result")
