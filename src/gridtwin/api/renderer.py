"""Runs render jobs in low-priority child processes, behind a bounded queue, and streams their output."""

import asyncio
from collections import Counter
from collections.abc import Mapping

from aiohttp import web

from gridtwin.api import limits
from gridtwin.api.access import CLIENT_KEY
from gridtwin.api.render_jobs import RenderJob
from gridtwin.errors import UnavailableError
from gridtwin.runtime.jobs import JobProcess
from gridtwin.runtime.launcher import get_module_command
from gridtwin.runtime.rate_limits import RateLimitedError

PROCESS_COUNT = 2
"""The second starts only when two jobs overlap, so that a whole-grid export does not delay small requests."""
MAX_PENDING_JOBS = 64
MAX_PENDING_JOBS_PER_PERSON = 16
JOB_TIMEOUT_S = 120.0
CHUNK_BYTES = 256 * 1024

Chunks = list[bytes]
"""An output is never joined: copying 40 MB would block the event loop for longer than a fan-out takes."""


def _split_output(output: bytes) -> Chunks:
    return [output[start : start + CHUNK_BYTES] for start in range(0, len(output), CHUNK_BYTES)]


class Renderer:
    def __init__(self) -> None:
        command = get_module_command("gridtwin.api.render_process")
        self._processes = [JobProcess("render", command, JOB_TIMEOUT_S) for _ in range(PROCESS_COUNT)]
        self._idle_processes: asyncio.LifoQueue[JobProcess] = asyncio.LifoQueue()
        for process in self._processes:
            self._idle_processes.put_nowait(process)
        self._pending: dict[RenderJob, asyncio.Task[Chunks]] = {}
        self._pending_counts: Counter[str] = Counter()
        self._turns: dict[str, asyncio.Lock] = {}
        self._buffered_bytes: Counter[str] = Counter()

    async def render(self, job: RenderJob, name: str = "") -> Chunks:
        """Return the output of person `name`'s job. Equal jobs that overlap run once, and people take turns."""
        if job not in self._pending:
            if self._pending_counts[name] >= MAX_PENDING_JOBS_PER_PERSON:
                raise RateLimitedError(f"{name=} has the limit of {MAX_PENDING_JOBS_PER_PERSON} queued exports", 0.5)
            if len(self._pending) >= MAX_PENDING_JOBS:
                raise UnavailableError(f"{MAX_PENDING_JOBS} exports are queued, which is the limit", 0.5)
            self._pending_counts[name] += 1
            self._pending[job] = asyncio.create_task(self._run_job(job, name))
        return await asyncio.shield(self._pending[job])

    async def send(self, request: web.Request, chunks: Chunks, headers: Mapping[str, str]) -> web.StreamResponse:
        """Send `chunks` at the client's pace. The listener disconnects a client that stops reading."""
        client, size = request[CLIENT_KEY], sum(map(len, chunks))
        if size > CHUNK_BYTES:
            if (own_bytes := self._buffered_bytes[client]) > limits.MAX_BUFFERED_RESPONSE_BYTES_PER_PERSON:
                raise RateLimitedError(
                    f"{own_bytes} bytes of responses are being sent to {client}, over the limit", 0.5
                )
            if (total_bytes := self._buffered_bytes.total()) > limits.MAX_BUFFERED_RESPONSE_BYTES:
                raise UnavailableError(f"{total_bytes} bytes of responses are being sent, over the limit", 0.5)
        response = web.StreamResponse(headers=headers)
        response.content_length = size
        size *= size > CHUNK_BYTES  # The limits on connections bound the small responses.
        self._buffered_bytes[client] += size
        try:
            await response.prepare(request)
            for chunk in chunks:
                await response.write(chunk)
                await asyncio.sleep(0)  # A fast client never makes `write` yield to subscribers.
        except OSError:
            if request.transport is not None:
                request.transport.abort()
        finally:
            self._buffered_bytes[client] -= size
        return response

    async def close(self) -> None:
        tasks = list(self._pending.values())
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        for process in self._processes:
            process.stop()

    async def _run_job(self, job: RenderJob, name: str) -> Chunks:
        try:
            async with self._turns.setdefault(name, asyncio.Lock()):
                process = await self._idle_processes.get()
            try:
                output = await process.run_job(job)
                return [output] if len(output) <= CHUNK_BYTES else await asyncio.to_thread(_split_output, output)
            finally:
                self._idle_processes.put_nowait(process)
        finally:
            del self._pending[job]
            self._pending_counts[name] -= 1
