"""An API node's side of N-1 runs. It asks every what-if node, and takes the most advanced answer."""

import asyncio
from collections.abc import Callable
from typing import TypeVar

import msgspec

from gridtwin.errors import GridtwinError, NotFoundError, UnavailableError
from gridtwin.model.times import parse_time
from gridtwin.protocol.contingencies import STALE_AFTER_S, ContingencyRequest, ContingencyRun, ContingencyStatus
from gridtwin.runtime.context import NodeContext
from gridtwin.runtime.rpc import RpcClient
from gridtwin.versions.answers import AnswerStore
from gridtwin.versions.reader import VersionReader
from gridtwin.whatif.contingencies.messages import (
    GetContinuousRuns,
    GetRequestedRun,
    Page,
    RequestedRunReply,
    get_request_key,
)

NODE_TIMEOUT_S = 3.0
STRAGGLER_TIMEOUT_S = 0.3
"""For the other nodes, once one has answered."""
MAX_NODE_WAIT_S = 2.0
_NO_ROWS = Page(0, 0)

Reply = TypeVar("Reply")


def _get_progress(run: ContingencyRun | None) -> tuple[int, int]:
    """Rows count first, since a run with failed shares is done too."""
    return (-1, 0) if run is None else (run.finished_count, run.status == "done")


class ContingencyDispatcher:
    def __init__(
        self, context: NodeContext, answers: AnswerStore, reader: VersionReader, get_present_us: Callable[[], int]
    ) -> None:
        self._context, self._answers, self._reader, self._get_present_us = context, answers, reader, get_present_us

    async def _ask_nodes(self, message: msgspec.Struct, reply_type: type[Reply]) -> list[tuple[RpcClient, Reply]]:
        clients = [self._context.peers.get(node.rpc_address) for node in self._context.config.get_nodes("whatif")]
        tasks = {asyncio.ensure_future(client.call(message, reply_type, NODE_TIMEOUT_S)): client for client in clients}
        try:
            for task in asyncio.as_completed(tasks):
                try:
                    await task
                except GridtwinError:
                    continue
                await asyncio.wait(tasks, timeout=STRAGGLER_TIMEOUT_S)
                return [
                    (client, item.result()) for item, client in tasks.items() if item.done() and not item.exception()
                ]
        finally:
            for pending in tasks:
                pending.cancel()
        raise UnavailableError(f"none of the {len(clients)} what-if workers answers", 0.5)

    def _add_age(self, run: ContingencyRun) -> ContingencyRun:
        assert run.as_of is not None
        run.age_s = max(0.0, (self._get_present_us() - parse_time(run.as_of)) / 1e6)
        newest = self._reader.newest_manifest
        has_old_model = (
            newest is not None and newest.version > run.version and run.model_hash not in (None, newest.model_hash)
        )
        run.is_stale = run.age_s > STALE_AFTER_S or has_old_model
        return run

    async def get_status(self, page: Page, is_for_person: bool = True) -> ContingencyStatus:
        def rank_reply(reply: tuple[RpcClient, ContingencyStatus]) -> tuple[int, tuple[int, int], tuple[int, int]]:
            finished, running = reply[1].finished, reply[1].running
            return finished.version if finished else 0, _get_progress(finished), _get_progress(running)

        replies = await self._ask_nodes(GetContinuousRuns(_NO_ROWS, is_for_person), ContingencyStatus)
        client, status = max(replies, key=rank_reply)
        if page.limit:
            status = await client.call(GetContinuousRuns(page, is_for_person), ContingencyStatus, NODE_TIMEOUT_S)
        for run in filter(None, (status.finished, status.running)):
            self._add_age(run)
        return status

    async def store_request(self, request: ContingencyRequest) -> None:
        await self._answers.put_answer(get_request_key(request.compute_id()), msgspec.json.encode(request))

    async def read_request(self, run_id: str) -> ContingencyRequest:
        if (data := await self._answers.get_answer(get_request_key(run_id))) is None:
            raise NotFoundError(f"contingency run id={run_id!r} does not exist")
        return msgspec.json.decode(data, type=ContingencyRequest)

    async def get_run(self, request: ContingencyRequest, page: Page, wait_s: float) -> ContingencyRun:
        """A run that no node knows is started, also after they have dropped or lost its result."""
        replies = await self._ask_nodes(GetRequestedRun(request, _NO_ROWS), RequestedRunReply)
        client, _ = max(replies, key=lambda reply: _get_progress(reply[1].run))
        message = GetRequestedRun(request, page, starts=True, wait_s=min(wait_s, MAX_NODE_WAIT_S))
        run = (await client.call(message, RequestedRunReply, message.wait_s + NODE_TIMEOUT_S)).run
        assert run is not None
        return self._add_age(run)
