"""A what-if node's part in N-1 runs: it solves shares within its CPU budget, and exchanges them with its peers."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable
from weakref import WeakKeyDictionary

import msgspec
import structlog

from gridtwin.contingency.security.base_cases import resolve_outages
from gridtwin.errors import DataDeletedError, GridtwinError, NotFoundError, UnavailableError
from gridtwin.model.times import format_time
from gridtwin.protocol.contingencies import BaseCaseSummary, ContingencyRequest, ContingencyRun, ContingencyStatus
from gridtwin.runtime.config import NodeConfig
from gridtwin.runtime.context import NodeContext
from gridtwin.versions.reader import VersionReader
from gridtwin.whatif.contingencies.messages import (
    AnalyzeShare,
    ExchangeShares,
    GetContinuousRuns,
    GetRequestedRun,
    Page,
    RequestedRunReply,
    RunUpdate,
    ShareResult,
)
from gridtwin.whatif.contingencies.runs import Run, RunTable
from gridtwin.whatif.contingencies.solver_priority import SolverProcess

FIRST_RUN_DELAY_S = 15.0
"""A cluster that has just started has few readings, and little CPU to spare."""
MIN_RUN_INTERVAL_S = 5.0
"""From the end of one continuous run to the start of the next."""
EXCHANGE_INTERVAL_S = 0.5
PEER_TIMEOUT_S = 5.0
RETRY_DELAY_S = 1.0
SHARE_TIMEOUT_S = 600.0
MAX_FAILURE_COUNT = 3
"""A share whose version or process has failed this often in a row is recorded as not solved, so that its run ends."""
REOPEN_DELAY_S = 30.0
"""After this, an equal request solves the failed shares of a run again."""
MAX_FAILURE_COUNT_WITH_PEERS = 10
"""Counted from a peer's last share, so a node whose process fails leaves the shares to those whose processes work."""

logger = structlog.get_logger()


class ContingencyService:
    def __init__(self, context: NodeContext, reader: VersionReader) -> None:
        self._context, self._reader, self._table = context, reader, RunTable()
        self._process = SolverProcess(SHARE_TIMEOUT_S)
        self.preempt_solver = self._process.preempt_child
        self.is_deferred: Callable[[], bool] = bool
        """While it returns True, the continuous analysis starts no share."""
        self._jobs: WeakKeyDictionary[Run, AnalyzeShare] = WeakKeyDictionary()
        self._answering_names: set[str] = set()
        self._exchanges: dict[str, asyncio.Task[None]] = {}
        self._has_changed = asyncio.Event()
        self._first_run_s = time.monotonic() + FIRST_RUN_DELAY_S
        self._finished_version, self._next_run_s, self._next_share_s = 0, 0.0, 0.0
        self._cpu_time_s, self._share_count = 0.0, 0
        context.server.register(ExchangeShares, self._table.list_updates)
        context.server.register(GetContinuousRuns, self._get_continuous_runs)
        context.server.register(GetRequestedRun, self._get_requested_run)
        context.add_status("contingencies", self._get_status)

    def _get_status(self) -> dict[str, float]:
        return {"cpu_time_s": self._cpu_time_s, "share_count": self._share_count, "version": self._finished_version}

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(self._keep_solving())
                while True:
                    # Each peer has its own task, so that a paused one delays no other.
                    for node in self._context.config.get_nodes("whatif"):
                        task = self._exchanges.get(node.name)
                        if node.name != self._context.node.name and (task is None or task.done()):
                            self._exchanges[node.name] = group.create_task(self._exchange_shares(node))
                    await asyncio.sleep(EXCHANGE_INTERVAL_S)
        finally:
            self._process.stop()

    async def _exchange_shares(self, node: NodeConfig) -> None:
        client = self._context.peers.get(node.rpc_address)
        try:
            updates = await client.call(self._table.create_request(), list[RunUpdate], PEER_TIMEOUT_S)
        except GridtwinError:
            self._answering_names.discard(node.name)
            return
        self._answering_names.add(node.name)
        if updates:
            self._table.apply_updates(updates)
            self._signal_change()

    def _signal_change(self) -> None:
        if self._table.finished_version != self._finished_version:
            self._finished_version, self._next_run_s = (
                self._table.finished_version,
                time.monotonic() + MIN_RUN_INTERVAL_S,
            )
        self._has_changed.set()
        self._has_changed = asyncio.Event()

    async def _wait_for_change(self, timeout_s: float) -> None:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._has_changed.wait(), min(timeout_s, SHARE_TIMEOUT_S))

    def _get_continuous_delay_s(self) -> float:
        if not self._context.config.contingencies.cores_per_node:
            return math.inf
        if self.is_deferred():
            return RETRY_DELAY_S
        start_s = self._table.running.retry_at_s if self._table.running else max(self._first_run_s, self._next_run_s)
        return max(start_s, self._next_share_s) - time.monotonic()

    async def _keep_solving(self) -> None:
        """Requested runs come first, and have no budget. One that waits for a retry holds up no other."""
        while True:
            now_s, requested = time.monotonic(), self._table.list_open_requests()
            delay_s = self._get_continuous_delay_s()
            try:
                if due := [run for run in requested if run.retry_at_s <= now_s]:
                    await self._solve_share(due[0])
                elif delay_s <= 0:
                    await self._advance_continuous_run()
                else:
                    await self._wait_for_change(min([delay_s, *(run.retry_at_s - now_s for run in requested)]))
            except GridtwinError as error:
                logger.info("contingency_share_delayed", error=str(error))
                await asyncio.sleep(0)

    async def _advance_continuous_run(self) -> None:
        if self._table.running is None:
            self._next_run_s = time.monotonic() + MIN_RUN_INTERVAL_S
            version = (await self._reader.get_head()).version
            if version > self._table.finished_version:
                self._table.start_run(ContingencyRequest(version), is_continuous=True)
        if (run := self._table.running) is not None:
            started_at_s, cpu_time_s = time.monotonic(), await self._solve_share(run)
            self._next_share_s = started_at_s + cpu_time_s / self._context.config.contingencies.cores_per_node

    async def _create_job(self, run: Run, share_index: int) -> AnalyzeShare:
        """The model is loaded for every share, which keeps its files."""
        manifest = await self._reader.get_manifest(run.version)
        system = await self._reader.load_model(manifest)
        model = self._context.models.locate_model(system)
        if run not in self._jobs:
            records = await self._reader.read_areas(manifest, range(system.partition.area_count))
            areas = [record.keyframe for record in records], [record.delta for record in records]
            self._jobs[run] = AnalyzeShare(run.request, 0, model, manifest.as_of_us, *areas)
        return msgspec.structs.replace(self._jobs[run], share_index=share_index, model=model)

    async def _solve_share(self, run: Run) -> float:
        """Return the CPU time that it took."""
        names = sorted({*self._answering_names, self._context.node.name})
        index = 0 if run.is_finished else run.choose_share(names.index(self._context.node.name), len(names))
        try:
            reply = await self._process.run_job(await self._create_job(run, index))
            result, failure = msgspec.msgpack.decode(reply, type=ShareResult), None
        except (NotFoundError, DataDeletedError):
            self._table.drop_run(run)
            raise
        except GridtwinError as error:
            run.failure_count, run.retry_at_s = run.failure_count + 1, time.monotonic() + RETRY_DELAY_S
            max_count = MAX_FAILURE_COUNT_WITH_PEERS if self._answering_names else MAX_FAILURE_COUNT
            if isinstance(error, UnavailableError) and run.failure_count < max_count:
                logger.info("contingency_share_delayed", version=run.version, error=str(error))
                return 0.0
            logger.warning("contingency_share_failed", version=run.version, share=index, error=str(error))
            summary = BaseCaseSummary(
                version=run.version,
                as_of=format_time((await self._reader.get_manifest(run.version)).as_of_us),
                base_state_sha256="",
                outage_count=0,
                cannot_answer="The base case could not be prepared.",
            )
            result, failure = ShareResult(summary, [], RETRY_DELAY_S), str(error)
        self._cpu_time_s, self._share_count = self._cpu_time_s + result.cpu_time_s, self._share_count + 1
        self._table.add_share(run, index, result.summary, result.rows, failure)
        if run.is_finished:
            self._jobs.pop(run, None)
        self._signal_change()
        return result.cpu_time_s

    async def _describe_run(self, run: Run | None, page: Page) -> ContingencyRun | None:
        if run is None:
            return None
        return run.describe_run(page, 0 if run.summary else (await self._reader.get_manifest(run.version)).as_of_us)

    async def _get_continuous_runs(self, message: GetContinuousRuns) -> ContingencyStatus:
        if message.is_for_person and self._first_run_s > time.monotonic():
            self._first_run_s = 0.0
            self._signal_change()
        runs = [await self._describe_run(run, message.page) for run in (self._table.finished, self._table.running)]
        return ContingencyStatus(self._context.config.contingencies.cores_per_node > 0, runs[0], runs[1])

    async def _get_requested_run(self, message: GetRequestedRun) -> RequestedRunReply:
        request, deadline_s = message.request, time.monotonic() + message.wait_s
        if (run := self._table.runs.get(request.compute_id())) is None and message.starts:
            assert request.version is not None
            system = await self._reader.load_model(await self._reader.get_manifest(request.version))
            await asyncio.to_thread(resolve_outages, system, request.outages or ())
            run = self._table.start_run(request, is_continuous=False)
            self._signal_change()
        elif (
            run is not None
            and run.is_finished
            and message.starts
            and time.monotonic() > run.retry_at_s + REOPEN_DELAY_S
        ):
            self._table.reopen_run(run)
            self._signal_change()
        while run is not None and not run.is_finished and (remaining_s := deadline_s - time.monotonic()) > 0:
            await self._wait_for_change(remaining_s)
        return RequestedRunReply(await self._describe_run(run, message.page))
