"""Runs render jobs in low-priority child processes, behind a bounded queue, and streams their output."""

import asyncio
import contextlib
from collections.abc import Mapping

import msgspec
from aiohttp import web

from gridtwin.api import limits
from gridtwin.api.render_jobs import REPLY_HEADER, RenderJob
from gridtwin.errors import UnavailableError, create_error
from gridtwin.protocol.operator import ErrorDetail
from gridtwin.runtime.launcher import get_module_command
from gridtwin.runtime.pipes import LENGTH

PROCESS_COUNT = 2
"""The second starts only when two jobs overlap, so that a whole-grid export does not delay small requests."""
MAX_PENDING_JOBS = 32
JOB_TIMEOUT_S = 120.0
CHUNK_BYTES = 256 * 1024

Chunks = list[bytes]
"""An output is never joined: copying 40 MB would block the event loop for longer than a fan-out takes."""


class _RenderProcess:
    """A child that exits when its standard input closes, and so also when the node is killed."""

    def __init__(self, model_path: str) -> None:
        self._model_path = model_path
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
                *get_module_command("gridtwin.api.render_process", self._model_path),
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
    def __init__(self, model_path: str) -> None:
        self._processes = [_RenderProcess(model_path) for _ in range(PROCESS_COUNT)]
        self._idle_processes: asyncio.LifoQueue[_RenderProcess] = asyncio.LifoQueue()
        for process in self._processes:
            self._idle_processes.put_nowait(process)
        self._pending: dict[RenderJob, asyncio.Task[Chunks]] = {}
        self._buffered_bytes = 0

    async def render(self, job: RenderJob) -> Chunks:
        """Return the job's output. Equal jobs that overlap run once."""
        if job not in self._pending:
            if len(self._pending) >= MAX_PENDING_JOBS:
                raise UnavailableError(f"{MAX_PENDING_JOBS} exports are queued, which is the limit", 0.5)
            self._pending[job] = asyncio.create_task(self._run_job(job))
        return await asyncio.shield(self._pending[job])

    async def send(self, request: web.Request, chunks: Chunks, headers: Mapping[str, str]) -> web.StreamResponse:
        """Send `chunks` at the client's pace. A client that stops reading is disconnected."""
        size = sum(map(len, chunks))
        if size > CHUNK_BYTES and self._buffered_bytes > limits.MAX_BUFFERED_RESPONSE_BYTES:
            raise UnavailableError(f"{self._buffered_bytes} bytes of responses are being sent, over the limit", 0.5)
        response = web.StreamResponse(headers=headers)
        response.content_length = size
        self._buffered_bytes += size
        try:
            await response.prepare(request)
            for chunk in chunks:
                async with asyncio.timeout(limits.WRITE_TIMEOUT_S):
                    await response.write(chunk)
                await asyncio.sleep(0)  # A fast client never makes `write` yield to subscribers.
        except OSError:
            if request.transport is not None:
                request.transport.abort()
        finally:
            self._buffered_bytes -= size
        return response

    async def close(self) -> None:
        tasks = list(self._pending.values())
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        for process in self._processes:
            await process.stop()

    async def _run_job(self, job: RenderJob) -> Chunks:
        try:
            process = await self._idle_processes.get()
            try:
                return await process.run_job(job)
            finally:
                self._idle_processes.put_nowait(process)
        finally:
            del self._pending[job]
