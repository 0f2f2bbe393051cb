"""Runs render jobs in low-priority child processes, behind a bounded queue, and streams their output."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Mapping

import msgspec
from aiohttp import web

from gridtwin.api import limits
from gridtwin.api.access import CLIENT_KEY
from gridtwin.api.render_jobs import REPLY_HEADER, RenderJob
from gridtwin.errors import UnavailableError, create_error
from gridtwin.protocol.operator import ErrorDetail
from gridtwin.runtime.launcher import get_module_command
from gridtwin.runtime.pipes import LENGTH
from gridtwin.runtime.rate_limits import RateLimitedError

PROCESS_COUNT = 2
"""The second starts only when two jobs overlap, so that a whole-grid export does not delay small requests."""
MAX_PENDING_JOBS = 64
MAX_PENDING_JOBS_PER_PERSON = 16
JOB_TIMEOUT_S = 120.0
CHUNK_BYTES = 256 * 1024

Chunks = list[bytes]
"""An output is never joined: copying 40 MB would block the event loop for longer than a fan-out takes."""


class _RenderProcess:
    """A child that exits when its standard input closes, and so also when the node is killed."""

    def __init__(self) -> None:
        self._process: asyncio.subprocess.Process | None = None

    async def run_job(self, job: RenderJob) -> Chunks:
        try:
            async with asyncio.timeout(JOB_TIMEOUT_S):
                is_success, chunks = await self._exchange(msgspec.msgpack.encode(job))
        except BaseException as error:
            await self.stop()
            if isinstance(error, OSError | EOFError):
                raise UnavailableError(f"the render process failed: {error!r}", 1.0) from error
            raise
        if not is_success:
            detail = msgspec.json.decode(b"".join(chunks), type=ErrorDetail)
            raise create_error(detail.code, detail.message)
        return chunks

    async def stop(self) -> None:
        process, self._process = self._process, None
        if process is not None:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.communicate()

    async def _exchange(self, request: bytes) -> tuple[bool, Chunks]:
        if self._process is None or self._process.returncode is not None:
            self._process = await asyncio.create_subprocess_exec(
                *get_module_command("gridtwin.api.render_process"),
                stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.PIPE,
                limit=CHUNK_BYTES,
            )
        stdin, stdout = self._process.stdin, self._process.stdout
        assert stdin is not None
        assert stdout is not None
        stdin.writelines((LENGTH.pack(len(request)), request))
        await stdin.drain()
        is_success, size = REPLY_HEADER.unpack(await stdout.readexactly(REPLY_HEADER.size))
        chunks = [await stdout.readexactly(min(CHUNK_BYTES, size - start)) for start in range(0, size, CHUNK_BYTES)]
        return is_success, chunks


class Renderer:
    def __init__(self) -> None:
        self._processes = [_RenderProcess() for _ in range(PROCESS_COUNT)]
        self._idle_processes: asyncio.LifoQueue[_RenderProcess] = asyncio.LifoQueue()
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
            await process.stop()

    async def _run_job(self, job: RenderJob, name: str) -> Chunks:
        try:
            async with self._turns.setdefault(name, asyncio.Lock()):
                process = await self._idle_processes.get()
            try:
                return await process.run_job(job)
            finally:
                self._idle_processes.put_nowait(process)
        finally:
            del self._pending[job]
            self._pending_counts[name] -= 1
