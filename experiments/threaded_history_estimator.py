"""Estimates one past state, on several threads that cooperate as the live workers do.

A rejected replacement for the whole-grid estimate of `history.estimator`: see journal/bitemporal-history.md.
"""

import asyncio
import threading
from collections import defaultdict
from collections.abc import Mapping
from concurrent.futures import Future, ThreadPoolExecutor

import numpy as np

from gridtwin.estimation.boundary.exchange import Payload
from gridtwin.estimation.boundary.placement import assign_areas
from gridtwin.estimation.estimator import Estimator
from gridtwin.history.messages import EncodedAreas
from gridtwin.model.frame import Frame
from gridtwin.model.system import System
from gridtwin.versions.codec import encode_delta, encode_keyframe


class _PeerFailedError(Exception):
    pass


class _Mailboxes:
    """The messages of one estimate. After `abort`, no thread waits for a message that will never be sent."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._futures: defaultdict[tuple[int, int, int], Future[Payload]] = defaultdict(Future)
        self._is_aborted = False

    def put_message(self, key: tuple[int, int, int], payload: Payload) -> None:
        with self._lock:
            if not self._is_aborted:
                self._futures[key].set_result(payload)

    async def take_message(self, key: tuple[int, int, int]) -> Payload:
        with self._lock:
            if self._is_aborted:
                raise _PeerFailedError
            future = self._futures[key]
        payload = await asyncio.wrap_future(future)
        with self._lock:
            del self._futures[key]
        return payload

    def abort(self) -> None:
        with self._lock:
            self._is_aborted = True
            for future in self._futures.values():
                if not future.done():
                    future.set_exception(_PeerFailedError())


class _ThreadExchange:
    def __init__(self, worker_index: int, mailboxes: _Mailboxes) -> None:
        self._worker_index = worker_index
        self._mailboxes = mailboxes

    def send(self, worker_index: int, tag: int, payload: Payload) -> None:
        self._mailboxes.put_message((self._worker_index, worker_index, tag), payload)

    async def receive(self, worker_index: int, tag: int) -> Payload:
        return await self._mailboxes.take_message((worker_index, self._worker_index, tag))


class PastEstimator:
    """Every estimate has a flat start and no verdicts, so nothing that an earlier query knew can reach it."""

    def __init__(self, system: System, thread_count: int) -> None:
        self._base_mva = system.grid.base_mva
        self._area_worker = assign_areas(system.partition, thread_count)
        self._estimators = [Estimator(system) for _ in range(int(self._area_worker.max()) + 1)]
        self._executor = ThreadPoolExecutor(len(self._estimators), "history-estimator")
        for worker_index, estimator in enumerate(self._estimators):
            estimator.prepare(np.flatnonzero(self._area_worker == worker_index))
            estimator.reset()  # The first call is slow.

    def estimate_state(self, frames: Mapping[int, Frame], time_us: int) -> EncodedAreas:
        """It blocks, and runs one estimate at a time."""
        mailboxes = _Mailboxes()
        futures = [
            self._executor.submit(self._estimate_areas, worker_index, frames, time_us, mailboxes)
            for worker_index in range(len(self._estimators))
        ]
        for error in [future.exception() for future in futures]:
            if error is not None and not isinstance(error, _PeerFailedError):
                raise error
        encoded = sorted(item for future in futures for item in future.result())
        return EncodedAreas([keyframe for _, keyframe, _ in encoded], [delta for _, _, delta in encoded])

    def _estimate_areas(
        self, worker_index: int, frames: Mapping[int, Frame], time_us: int, mailboxes: _Mailboxes
    ) -> list[tuple[int, bytes, bytes]]:
        estimator, exchange = self._estimators[worker_index], _ThreadExchange(worker_index, mailboxes)
        try:
            estimator.reset()
            states = asyncio.run(
                estimator.estimate(time_us, frames, self._area_worker, worker_index, exchange, is_live=False)
            )
        except BaseException:
            mailboxes.abort()
            raise
        encoded = []
        for area, state in states.items():
            keyframe, data = encode_keyframe(state, self._base_mva)
            encoded.append((area, data, encode_delta(keyframe, state)))
        return encoded
