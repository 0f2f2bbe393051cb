"""State at time T as known at version K: stored parts, a stored answer, or a new estimate that is stored first."""

import asyncio
import contextlib
import gc
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import fields
from functools import partial
from typing import Any, TypeVar

import numpy as np
import structlog
from prometheus_client import Histogram

from gridtwin.errors import NotFoundError, UnavailableError
from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.local import estimate_frames
from gridtwin.estimation.parameters import EARLIER_FRAME_AGE_US
from gridtwin.history.hindsight import COMPARISON_OFFSETS_US, is_surrounded, widen_unconfirmed_values, withhold_state
from gridtwin.history.lag_variance import add_lag_variances
from gridtwin.history.messages import EncodedAreas
from gridtwin.history.shard_client import ScanClient
from gridtwin.model.frame import BREAKER_EVIDENCE_DTYPE, EXCLUDED_DTYPE, NO_AGE_US, QUANTITY_DTYPE, Evidence, Frame
from gridtwin.model.sensors import Position
from gridtwin.model.settings import find_setting_starts
from gridtwin.model.state import State, concatenate_states
from gridtwin.model.system import System
from gridtwin.runtime.rate_limits import RateLimit, RateLimiter
from gridtwin.versions.answers import AnswerStore
from gridtwin.versions.codec import decode_keyframe, decode_state, encode_delta, encode_keyframe
from gridtwin.versions.manifest import Manifest, decode_record, encode_record
from gridtwin.versions.reader import AreaRecord, VersionReader, decode_area

MAX_OPEN_STATE_COUNT = 16
MAX_OPEN_STATES_PER_OWNER = 8
NEW_STATES = RateLimit("new_past_states", 0.05, 500, "states")
"""For each person and history node, because every new state is stored for ever. Stored ones have no such limit."""
MAX_STARTED_STATE_COUNT = 2
"""The frames of one state are read while another is estimated."""
MAX_QUEUE_WAIT_S = 10.0
"""A state that waited longer is refused, because its caller may have gone. A caller that has not asks again."""
RETRY_DELAY_S = 2.0
"""A full queue takes longer than this to drain, and earlier retries would use up the caller's rate limit."""
VERSION_TOLERANCE_US = 200_000
SLOW_STATE_S = 2.0
SOLVE_COUNT = 600
"""Fitted: the solves of one past state's searches. An area whose search has not ended by then is unknown."""
STAGES = ("queue", "frames", "estimate", "store")

STAGE_SECONDS = Histogram("gridtwin_history_stage_seconds", "Time of each stage of a new past state", ["stage"])

Result = TypeVar("Result")

logger = structlog.get_logger()


class PastEstimator:
    """Every estimate starts without verdicts, flat or at a published version, so no earlier query can affect it."""

    def __init__(self, system: System) -> None:
        self._system = system
        self._estimator = Estimator(system, is_exact=False)
        self._estimator.max_offline_solve_count = SOLVE_COUNT
        self._is_reset = False

    def prepare(self) -> None:
        """Estimate a grid without readings and build the usual matrix structures, so that time and memory are level."""
        self.estimate_state(_create_normal_frames(self._system), 1)
        self.reset()
        self._estimator.prepare(range(self._system.partition.area_count))

    def reset(self) -> None:
        """Forget the previous estimate now, which the next one otherwise does first."""
        if not self._is_reset:
            self._estimator.reset()
            self._is_reset = True

    def estimate_state(
        self,
        frames: dict[int, Frame],
        time_us: int,
        published: Iterable[State] = (),
        earlier_frames: dict[int, Frame] | None = None,
        surrounding: Iterable[State] = (),
    ) -> EncodedAreas:
        """`published` holds whole versions. The first that knows most voltages supplies start and lag variances.

        `earlier_frames`, from EARLIER_FRAME_AGE_US before `time_us`, show which sensors have stepped or are frozen.
        `surrounding` holds the versions at COMPARISON_OFFSETS_US from it, or none.
        """
        self.reset()
        self._is_reset = False
        version_state = next(filter(_knows_most_voltages, published), None)
        for area, state in enumerate(() if version_state is None else _split_state(self._system, version_state)):
            self._estimator.get_area(area).load_start(state)
        self._estimator.record_earlier_frames(time_us - EARLIER_FRAME_AGE_US, earlier_frames or {})
        whole = estimate_frames(self._system, [frames[area] for area in sorted(frames)], time_us, self._estimator)
        for area, state in enumerate(_split_state(self._system, whole)):
            if area in self._estimator.unexplained_areas:
                withhold_state(state)
        if version_state is not None:
            add_lag_variances(whole, version_state)
        if versions := list(surrounding):
            widen_unconfirmed_values(self._system, whole, versions)
        answer = EncodedAreas([], [])
        for state in _split_state(self._system, whole):
            keyframe, data = encode_keyframe(state, self._system.grid.base_mva)
            answer.keyframes.append(data)
            answer.deltas.append(encode_delta(keyframe, state))
        return answer


class _ModelEstimator:
    """The estimator of the model that was used last, since two take over 2 GiB at 38,000 buses. For one thread."""

    def __init__(self, system: System) -> None:
        self._model_hash = system.content_hash
        self._estimator: PastEstimator | None = PastEstimator(system)
        self._estimator.prepare()

    def reset(self) -> None:
        if self._estimator is not None:
            self._estimator.reset()

    def estimate_state(self, system: System, *arguments: Any) -> EncodedAreas:
        """`arguments` are those of `PastEstimator.estimate_state`."""
        if self._estimator is None or system.content_hash != self._model_hash:
            self._estimator = None
            gc.collect()
            self._model_hash, self._estimator = system.content_hash, PastEstimator(system)
        return self._estimator.estimate_state(*arguments)


class PastStates:
    def __init__(self, system: System, reader: VersionReader, answers: AnswerStore, scans: ScanClient) -> None:
        self._area_count = system.partition.area_count
        self._reader = reader
        self._answers = answers
        self._scans = scans
        self._executor = ThreadPoolExecutor(1, "history-estimator")
        self._estimator = _ModelEstimator(system)
        self._semaphore = asyncio.Semaphore(MAX_STARTED_STATE_COUNT)
        self._tasks: dict[str, asyncio.Task[bytes]] = {}
        self._owner_counts: Counter[str] = Counter()
        self._limiter = RateLimiter()

    @property
    def open_count(self) -> int:
        return len(self._tasks)

    def is_computing(self, version: int, time_us: int) -> bool:
        return _get_key(version, time_us) in self._tasks

    async def read_encoded_areas(self, owner: str, manifest: Manifest, time_us: int, areas: list[int]) -> EncodedAreas:
        if time_us == manifest.as_of_us:
            records = await self._reader.read_areas(manifest, areas)
            return EncodedAreas([record.keyframe for record in records], [record.delta for record in records])
        key = _get_key(manifest.version, time_us)
        answer = None if key in self._tasks else await self._answers.get_answer(key)
        if answer is None:
            if key not in self._tasks:
                self._start_task(owner, key, manifest, time_us)
            answer = await asyncio.shield(self._tasks[key])
        return decode_record(answer, EncodedAreas).select_areas(areas)

    async def read_states(self, owner: str, manifest: Manifest, time_us: int, areas: list[int]) -> list[State]:
        encoded = await self.read_encoded_areas(owner, manifest, time_us, areas)
        pairs = zip(encoded.keyframes, encoded.deltas, strict=True)
        return [decode_state(decode_keyframe(keyframe), delta) for keyframe, delta in pairs]

    def _start_task(self, owner: str, key: str, manifest: Manifest, time_us: int) -> None:
        if len(self._tasks) >= MAX_OPEN_STATE_COUNT:
            raise UnavailableError(f"{MAX_OPEN_STATE_COUNT} past states are queued, which is the limit", RETRY_DELAY_S)
        if self._owner_counts[owner] >= MAX_OPEN_STATES_PER_OWNER:
            raise UnavailableError(
                f"{owner} has {MAX_OPEN_STATES_PER_OWNER} past states queued, the limit", RETRY_DELAY_S
            )
        self._limiter.take_token(owner, NEW_STATES)
        self._owner_counts[owner] += 1
        self._tasks[key] = asyncio.create_task(self._compute_answer(key, manifest, time_us))
        self._tasks[key].add_done_callback(partial(self._remove_task, owner, key))

    def _remove_task(self, owner: str, key: str, _: object) -> None:
        del self._tasks[key]
        self._owner_counts -= Counter([owner])

    async def _compute_answer(self, key: str, manifest: Manifest, time_us: int) -> bytes:
        times_s = [time.monotonic()]
        async with self._semaphore:
            times_s.append(time.monotonic())
            if (wait_s := times_s[1] - times_s[0]) > MAX_QUEUE_WAIT_S:
                message = f"the past state was queued for {wait_s:.1f} s; expected at most {MAX_QUEUE_WAIT_S:g} s"
                raise UnavailableError(message, RETRY_DELAY_S)
            system = await self._reader.load_model(manifest, time_us)
            # The estimator's thread resets its tables and decodes the versions while the shards scan.
            (frames, _), earlier_frames, published, surrounding, _ = await asyncio.gather(
                self._scans.fetch_frames(system.content_hash, manifest, time_us, range(self._area_count)),
                self._fetch_earlier_frames(system.content_hash, manifest, time_us),
                self._read_published_version(system.content_hash, manifest, time_us),
                self._read_surrounding_versions(system.content_hash, manifest, time_us),
                self._run_in_thread(self._estimator.reset),
            )
            times_s.append(time.monotonic())
            arguments = frames, time_us, published, earlier_frames, surrounding
            answer = await self._run_in_thread(self._estimator.estimate_state, system, *arguments)
            times_s.append(time.monotonic())
        stored = await self._answers.put_answer(key, encode_record(answer))
        durations_s = dict(zip(STAGES, np.diff([*times_s, time.monotonic()]).round(3).tolist(), strict=True))
        for stage, duration_s in durations_s.items():
            STAGE_SECONDS.labels(stage).observe(duration_s)
        if sum(durations_s.values()) > SLOW_STATE_S:
            logger.info("past_state_slow", version=manifest.version, time_us=time_us, durations_s=durations_s)
        return stored

    async def _fetch_earlier_frames(self, model_hash: str, manifest: Manifest, time_us: int) -> dict[int, Frame]:
        earlier_us = time_us - EARLIER_FRAME_AGE_US
        if earlier_us <= 0:
            return {}
        return (await self._scans.fetch_frames(model_hash, manifest, earlier_us, range(self._area_count)))[0]

    async def _run_in_thread(self, function: Callable[..., Result], *arguments: Any) -> Result:
        return await asyncio.get_running_loop().run_in_executor(self._executor, function, *arguments)

    async def _read_version(self, manifest: Manifest) -> State:
        records = await self._reader.read_areas(manifest, range(self._area_count))
        return await self._run_in_thread(_decode_version, records)

    async def _read_published_version(self, model_hash: str, manifest: Manifest, time_us: int) -> list[State]:
        """Return the first usable one, if any, of the version that was current at `time_us` and that of `manifest`."""
        manifests = [manifest]
        with contextlib.suppress(NotFoundError):
            current = await self._reader.find_version_at(time_us)
            # A model is in force from its first as-of time on, which precedes its first commit.
            while (
                current.model_hash != model_hash and current.as_of_us < time_us and current.version < manifest.version
            ):
                current = await self._reader.get_manifest(current.version + 1)
            manifests.insert(0, current)
        for item in manifests:
            if item.model_hash == model_hash and _knows_most_voltages(state := await self._read_version(item)):
                return [state]
        return []

    async def _read_surrounding_versions(self, model_hash: str, manifest: Manifest, time_us: int) -> list[State]:
        """Return the versions up to `manifest` that were current at COMPARISON_OFFSETS_US from `time_us`, or none."""
        find_version = partial(self._reader.find_version_near, tolerance_us=VERSION_TOLERANCE_US, head=manifest)
        with contextlib.suppress(NotFoundError):
            found = await asyncio.gather(*(find_version(time_us + offset_us) for offset_us in COMPARISON_OFFSETS_US))
            manifests = [item for item in found if item is not None and item.model_hash == model_hash]
            if len(manifests) == len(found) and is_surrounded(time_us, [item.as_of_us for item in manifests]):
                return await asyncio.gather(*map(self._read_version, manifests))
        return []


def _knows_most_voltages(state: State) -> bool:
    return bool(np.isfinite(state.buses["sigma"][:, 0]).mean() > 0.5)


def _decode_version(records: list[AreaRecord]) -> State:
    return concatenate_states([decode_area(record) for record in records])


def _create_normal_frames(system: System) -> dict[int, Frame]:
    """Return frames without analog readings, in which every breaker reports its position in the model."""
    branches, partition, branch_index = system.grid.branches, system.partition, system.breakers.branch_index
    is_closed = np.where(
        system.breakers.side, branches.is_to_closed[branch_index], branches.is_from_closed[branch_index]
    )
    breakers = np.zeros(len(is_closed), BREAKER_EVIDENCE_DTYPE)
    breakers["position"] = np.where(is_closed, Position.CLOSED, Position.OPEN)
    breakers["evidence"], breakers["change_age_us"] = Evidence.FRESH, NO_AGE_US
    return {
        area: Frame(
            np.zeros(partition.quantity_start[area + 1] - partition.quantity_start[area], QUANTITY_DTYPE),
            breakers[partition.breaker_start[area] : partition.breaker_start[area + 1]],
            np.zeros(0, EXCLUDED_DTYPE),
            np.zeros(partition.gateway_start[area + 1] - partition.gateway_start[area], np.int32),
        )
        for area in range(partition.area_count)
    }


def _split_state(system: System, state: State) -> Iterator[State]:
    partition = system.partition
    sensor_start = system.gateway_sensor_start[partition.gateway_start]
    rejection_start = np.searchsorted(state.rejections["sensor_index"], sensor_start)
    row_starts = partition.bus_start, partition.bus_start, partition.branch_start, partition.breaker_start
    starts = [start.tolist() for start in (*row_starts, rejection_start, find_setting_starts(system, state.settings))]
    tables = [getattr(state, field.name) for field in fields(State)]
    for area in range(partition.area_count):
        yield State(*(table[start[area] : start[area + 1]] for table, start in zip(tables, starts, strict=True)))


def _get_key(version: int, time_us: int) -> str:
    return f"history/state/{version}/{time_us}"
