"""The scenario's history load, and the checks that answers are reproducible (P8) and revised by late readings (P9)."""

import asyncio
from collections.abc import Awaitable
from dataclasses import dataclass

import msgspec
import numpy as np

from gridtwin.arrays import FloatArray
from gridtwin.client.operator import OperatorClient
from gridtwin.client.operator_update import Update
from gridtwin.errors import GridtwinError
from gridtwin.model.state import concatenate_states, create_unknown_area_state
from gridtwin.model.times import get_system_time_us, parse_time
from gridtwin.simulator.simulation import Simulation
from gridtwin.verification.check_documents import check_state_document, find_differences
from gridtwin.verification.check_state import Observable, StateChecker
from gridtwin.verification.clock import format_offset, get_request_times_us, sleep_until
from gridtwin.verification.false_values import check_past_state
from gridtwin.verification.histogram import NEVER_MS, build_histogram
from gridtwin.verification.model_projection import sum_omitted_flows
from gridtwin.verification.soak import get_retained_start_us
from gridtwin.verification.subscriber import compute_area_digests
from gridtwin.verification.summary import Findings

WHOLE_GRID_PERIOD = 10
"""One query in this many is for the whole grid."""
MIN_HISTORY_US = 2_500_000
"""Queries start this long after the first flush, when every sensor has reported."""
MAX_REPEAT_COUNT = 100
COMPARISON_COUNT = 3
CONCURRENT_CHECK_COUNT = 6


@dataclass
class _Query:
    time_us: int
    version: int
    areas: list[int] | None
    answer: Update
    known_at_us: int
    """When `version` was first seen, by which time every reading in it had been delivered."""


def is_same_content(first: Update, second: Update) -> bool:
    """Compare the decoded states, because equal states can be encoded against different keyframes."""
    states = [
        concatenate_states([update.get_state(area) for area in sorted(update.areas)]) for update in (first, second)
    ]
    tables = ("buses", "energized", "branches", "breakers", "rejections", "settings")
    pairs = [(getattr(states[0], table), getattr(states[1], table)) for table in tables]
    return (first.version, first.as_of_us) == (second.version, second.as_of_us) and all(
        np.array_equal(left[name], right[name], equal_nan=True) for left, right in pairs for name in left.dtype.names
    )


class HistoryLoad:
    """`other_client` prefers another API node, and repeats the queries after the run."""

    def __init__(
        self, simulation: Simulation, client: OperatorClient, other_client: OperatorClient, findings: Findings
    ) -> None:
        self._simulation, self._findings = simulation, findings
        self._client, self._other_client = client, other_client
        self._generator = np.random.default_rng([simulation.seed, 3])
        self._queries: list[_Query] = []
        self._versions: list[tuple[int, int]] = []
        self._seen_at_us: dict[int, int] = {}

    async def run(self) -> None:
        times_us = get_request_times_us(self._simulation, self._simulation.scenario.clients.history_queries_per_s)
        async with asyncio.TaskGroup() as group:
            for index, time_us in enumerate(times_us):
                await sleep_until(time_us)
                group.create_task(self._run_query(time_us, is_whole_grid=index % WHOLE_GRID_PERIOD == 3))

    def _choose_areas(self) -> list[int]:
        area_count = self._simulation.system.partition.area_count
        count = min(self._simulation.scenario.clients.areas_per_client, area_count)
        first_area = int(self._generator.integers(area_count - count + 1))
        return list(range(first_area, first_area + count))

    async def _run_query(self, scheduled_us: int, is_whole_grid: bool) -> None:
        """Ask for a random earlier time as known at a random version; no such pair has been asked before."""
        areas, latency_ms = None if is_whole_grid else self._choose_areas(), NEVER_MS
        try:
            status = await self._client.get_status([0])
            self._versions.append((status.version, parse_time(status.as_of)))
            self._seen_at_us.setdefault(status.version, get_system_time_us())
            retained_us = get_retained_start_us(self._simulation, self._versions[-1][1])
            versions = [item for item in self._versions if item[1] >= retained_us]
            version, as_of_us = versions[int(self._generator.integers(len(versions)))]
            start_us = max(retained_us, self._simulation.start_time_us + MIN_HISTORY_US)
            time_us = int(self._generator.integers(min(start_us, as_of_us - 1), as_of_us))
            answer = await self._client.get_past_update(time_us, version, areas)
            latency_ms = (get_system_time_us() - scheduled_us) / 1000
            self._queries.append(_Query(time_us, version, areas, answer, self._seen_at_us[version]))
        except GridtwinError as error:
            self._findings.add_note(f"a history query failed: {error}")
        self._findings.add_sum("history_query_count", 1)
        for name in ("history", *["whole_grid_history"] * is_whole_grid):
            self._findings.add_histogram(name, build_histogram([latency_ms]))

    async def check(self) -> None:
        semaphore = asyncio.Semaphore(CONCURRENT_CHECK_COUNT)

        async def run_check(check: Awaitable[None]) -> None:
            async with semaphore:
                try:
                    await check
                except GridtwinError as error:
                    self._findings.add_violation("P8", f"history is unreadable after the run: {error}")

        retained_us = get_retained_start_us(self._simulation)
        versions = [item for item in self._versions if item[1] >= retained_us]
        queries = [query for query in self._queries if query.time_us >= retained_us]
        checks = [self._measure_revision(*item) for item in versions[: len(versions) // 2][-COMPARISON_COUNT:]]
        checks += map(self._check_answer, queries[:MAX_REPEAT_COUNT])
        indices = self._generator.permutation(len(versions))[:COMPARISON_COUNT]
        checks += [self._check_displayed_version(*versions[index]) for index in indices]
        await asyncio.gather(*map(run_check, checks))

    def check_values(self) -> None:
        """This blocks, so call it after the requests of every load have finished."""
        partition = self._simulation.system.partition
        for query in self._queries:
            state = concatenate_states(
                [
                    query.answer.get_state(area)
                    if area in query.answer.areas
                    else create_unknown_area_state(partition, area)
                    for area in range(partition.area_count)
                ]
            )
            check_past_state(self._simulation, state, query.time_us, query.known_at_us, self._findings)

    async def _check_answer(self, query: _Query) -> None:
        findings, system, answer = self._findings, self._simulation.system, query.answer
        findings.mark_checked("P8")
        context = f"the state at {format_offset(self._simulation, query.time_us)} as known at version={query.version}"
        if (answer.version, answer.as_of_us) != (query.version, query.time_us):
            findings.add_violation("P4", f"{context} has version={answer.version} and as_of_us={answer.as_of_us}")
        repeated = await self._other_client.get_past_update(query.time_us, query.version, query.areas)
        if not np.array_equal(compute_area_digests(answer, answer.areas), compute_area_digests(repeated, answer.areas)):
            findings.add_violation("P8", f"{context} has other bytes when it is asked again")
        if query.areas is None:
            state = concatenate_states([answer.get_state(area) for area in range(system.partition.area_count)])
            observable = Observable(system, np.ones(len(system.sensors), bool))
            StateChecker(system, findings).check(state, observable, context, sum_omitted_flows(answer))
            return
        clients, area = (self._client, self._other_client), query.areas[:1]
        contents = [await client.export_past_state(query.time_us, query.version, area) for client in clients]
        if contents[0] != contents[1]:
            findings.add_violation("P8", f"{context} has other JSON bytes on another node")
        if query is self._queries[0]:
            document = msgspec.json.decode(contents[0])
            check_state_document(document, context, findings)
            filtered = await self._client.get_past_update(query.time_us, query.version, area)
            for difference in find_differences(system, document, filtered):
                findings.add_violation("P8", f"{context} differs between JSON and the encoded form: {difference}")

    async def _check_displayed_version(self, version: int, as_of_us: int) -> None:
        areas = self._choose_areas()
        displayed = await self._client.get_update(areas, version=version)
        if not is_same_content(displayed, await self._other_client.get_past_update(as_of_us, version, areas)):
            self._findings.add_violation("P8", f"the state at the as-of time of {version=} is not what it displayed")

    async def _measure_revision(self, version: int, as_of_us: int) -> None:
        """Compare the flows just before the as-of time of `version`, as known at it and at the end of the run.

        Both are history answers. The live estimator also uses earlier versions, which would hide the late readings.
        """
        before, after = [
            self._compute_flow_errors(await self._client.get_past_update(as_of_us - 1, known_at))
            for known_at in (version, self._versions[-1][0])
        ]
        is_known = np.isfinite(before + after)
        self._findings.add_sum("unrevised_square_error", np.sum(before[is_known] ** 2))
        self._findings.add_sum("revised_square_error", np.sum(after[is_known] ** 2))

    def _compute_flow_errors(self, update: Update) -> FloatArray:
        flows = np.concatenate([update.get_state(area).branches["value"][:, :4] for area in sorted(update.areas)])
        return np.asarray(flows - self._simulation.get_truth(update.as_of_us).branches[:, :4])
