"""The real code of crew reports, on logs and versions in memory and in virtual time. Only the estimator is a stand-in.

A crew has reported the breaker of a tie branch open at time 0. The breaker has two status sensors, and each end of the
branch a flow sensor. The far gateway is on another shard, and the near one can move between two more.
"""

import asyncio
import functools
from types import SimpleNamespace
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from gridtwin.errors import UnavailableError
from gridtwin.history.late_flows import LateFlowReviewer
from gridtwin.history.past_reports import PastReports
from gridtwin.log.cuts import CutTracker, decode_cut
from gridtwin.log.entries import Entry
from gridtwin.log.head.manifest import Manifest, PartRef
from gridtwin.model.assembly import build_system
from gridtwin.model.catalog import get_keys
from gridtwin.model.frame import Evidence
from gridtwin.model.sensors import MAX_READING_AGE_US, Position, Quality, SensorKind
from gridtwin.model.shard_map import create_initial_map
from gridtwin.model.state import Reason, create_unknown_area_state
from gridtwin.model.system import get_gateway_areas
from gridtwin.protocol.batch import HAS_FUTURE_READINGS, HEADER_DTYPE, MAX_EVENT_TIME_US, create_batches, encode_batch
from gridtwin.protocol.overrides import MAX_OVERRIDE_DURATION_US, Override, encode_override
from gridtwin.rollout.successor import build_successor
from gridtwin.simulator.placement import create_sensors
from gridtwin.simulator.synthetic import create_synthetic_grid
from gridtwin.telemetry.crew_reports.core import get_report_id
from gridtwin.telemetry.crew_reports.service import SummaryService
from gridtwin.telemetry.crew_reports.stored import decode_states
from gridtwin.telemetry.crew_reports.tracker import CrewReportTracker
from gridtwin.telemetry.layout import SLOT_DTYPE, TableLayout
from gridtwin.telemetry.scan import rebuild_table
from gridtwin.verification.model_edits import EditedModel
from gridtwin.versions.reader import AreaRecord
from tests.rollout.test_moved_gateways import create_tied_model
from tests.telemetry.support import NOW_US, get_time_us
from tests.versions.simulation import VirtualLoop

AREAS = range(4)
"""Each is on the shard with its number."""
FAR_AREA = 3
MAX_AGE_S = MAX_READING_AGE_US / 1e6
STATUS, SECOND_STATUS = STATUSES = "cb-48t", "cb-48t-copy"
NEAR_FLOW, FAR_FLOW = FLOWS = "near", "far"
AGREES, DIFFERS, NEUTRAL = float(Position.OPEN), float(Position.CLOSED), float(Position.BAD)
"""The values of readings. The estimator's stand-in takes a flow's value for what it says about the position."""


class Reading(NamedTuple):
    sensor: str
    time_s: float
    value: float
    quality: int = 0


class Model:
    def __init__(self, system, flow_ids):
        self.system, self.keys, self.layout = system, get_keys(system), TableLayout(system)
        ids = system.sensors.id.tolist()
        self.rows = {name: ids.index(flow_ids.get(name, name.encode())) for name in (*STATUSES, *FLOWS)}
        self.areas = {
            name: int(self.layout.gateway_area[self.layout.sensor_gateway[row]]) for name, row in self.rows.items()
        }
        self.area = self.areas[STATUS]
        self.breaker_row = self.get_row(STATUS, system.partition.breaker_start)

    def get_row(self, sensor, area_starts):
        return int(self.system.sensor_target_index[self.rows[sensor]] - area_starts[self.areas[sensor]])


@functools.cache
def create_models():
    """Return three successive models, with the near gateway in areas 0, 1 and 0."""
    grid = create_synthetic_grid(120, seed=1)
    sensors = create_sensors(grid, 2000, 12, seed=1)
    first = build_system(grid, EditedModel(grid, sensors).copy_sensors(sensors.id == STATUS.encode()).sensors, 4)
    sensors = first.sensors
    is_flow = sensors.kind == SensorKind.P_FLOW_MW
    is_flow &= sensors.element_index == sensors.element_index[sensors.id == STATUS.encode()]
    flow_areas = get_gateway_areas(first)[sensors.gateway_index[is_flow]].tolist()
    ids = dict(zip(flow_areas, sensors.id[is_flow].tolist(), strict=True))
    systems = [first]
    for area in (1, 0):
        edited = create_tied_model(first, 0, area)
        systems.append(build_successor(systems[-1], edited.grid, edited.sensors))
    models = [Model(system, {NEAR_FLOW: ids[0], FAR_FLOW: ids[FAR_AREA]}) for system in systems]
    for index, model in enumerate(models):
        object.__setattr__(model.system, "content_hash", str(index))
    assert [(model.area, model.areas[NEAR_FLOW]) for model in models] == [(0, 0), (1, 1), (0, 0)]
    return models


class InlineLoop(VirtualLoop):
    def run_in_executor(self, executor, function, *arguments):
        async def call_function():
            return function(*arguments)

        return self.create_task(call_function())


class Shard:
    """A log, and the one node that serves it. It has the methods of a Replica that SummaryService calls."""

    def __init__(self, world, area):
        self.world, self.area, self.entries, self.cuts = world, area, [], CutTracker(None)
        self.is_up = self.is_log_readable = True
        self.stream_id, self.scan_count, self.request_count = 0, 0, 0
        self.restart_node()

    def restart_node(self):
        """A node keeps nothing but the log, so this also stands for a lost disk and for another replica."""
        self.stream_id += 4
        self.service = SummaryService(
            self, lambda: self.world.now_us, lambda _: None, lambda _: None, lambda items: items
        )
        self.table = self.build_table(self.world.model, self.get_cut(), self.world.now_us, MAX_EVENT_TIME_US)

    def build_table(self, model, cut, time_us, until_us=None):
        return rebuild_table(
            model.layout, lambda *times: self.list_entries(*times[:2], cut), [self.area], time_us, until_us
        )

    def append_entry(self, payload, min_event_us, max_event_us, is_omitted=False):
        """An omitted entry is one that a catch-up copies in compacted form, which no listener gets."""
        entry = Entry(self.stream_id, self.cuts.counts.get(self.stream_id, 0), min_event_us, max_event_us, payload)
        self.entries.append(entry)
        self.cuts.advance(entry.stream_id, entry.index + 1)
        if not is_omitted:
            self.service.add_entry(entry)
            self.table.add_entry(self.table.layout.translator.translate_payload(payload))
        return entry

    def list_entries(self, start_us, end_us, cut, start_counts=None):
        counts, start_counts = decode_cut(cut)[1], start_counts or {}
        return [
            entry
            for entry in self.entries
            if start_counts.get(entry.stream_id, 0) <= entry.index < counts.get(entry.stream_id, 0)
            if entry.max_event_us >= start_us and entry.min_event_us <= end_us
        ]

    def scan_entries(self, start_us, end_us, cut, areas, skips_deleted, start_counts=None):
        self.scan_count += 1
        if not self.is_log_readable:
            raise UnavailableError("the archive is unreachable")
        return self.list_entries(start_us, end_us, cut, start_counts)

    def get_cut(self):
        return self.cuts.get_cut()

    def resolve_cut(self, cut):
        return self.cuts.resolve_cut(cut)

    async def wait_for_cut(self, cut, timeout_s):
        assert self.cuts.contains_cut(cut)


class Result(NamedTuple):
    is_applied: bool
    """The published position rests on the report."""
    is_overruled: bool


class World:
    """It also stands for the shard client, the version reader, the scan client and the past states."""

    initial_shard_count = len(AREAS)

    def get_map(self, _):
        return create_initial_map(len(AREAS), len(AREAS))

    def __init__(self, duration_s=10_000):
        self.loop, self.now_us, self.models = InlineLoop(), NOW_US, create_models()
        self.model, self.activations_us = self.models[0], [0]
        self.shards = [Shard(self, area) for area in AREAS]
        self.manifests, self.records, self.stored, self.overrides = [], {}, [], []
        self.is_branch_open = False
        self.is_history_up, self.review_delay_s, self.past_state_count = True, 0.0, 0
        context = SimpleNamespace(config=self, clock=SimpleNamespace(get_time_us=lambda: self.now_us), models=self)
        self.reviewer, self.tracker = LateFlowReviewer(context, self, self, self, self), None
        self.replace_worker()
        self.add_override(STATUS, duration_s, "open")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.loop.cancel_tasks()
        self.loop.close()

    @property
    def time_s(self):
        return (self.now_us - NOW_US) / 1e6

    def add_override(self, sensor, duration_s, position=None):
        """Without `position`, suppress `sensor`."""
        kind, times_us = (
            "breaker_position" if position else "suppression",
            (self.now_us, get_time_us(self.time_s + duration_s)),
        )
        self.overrides.append((sensor, Override(kind, 0, "a", "b", *times_us, position)))
        self.append_override(*self.overrides[-1])

    def append_override(self, sensor, override):
        stored = replace(override, sensor_index=int(self.model.keys.sensor_key[self.model.rows[sensor]]))
        times_us = stored.created_at_us, stored.created_at_us + MAX_OVERRIDE_DURATION_US
        self.shards[self.model.areas[sensor]].append_entry(encode_override(stored), *times_us)

    def add_reading(self, *fields, is_omitted=False):
        """Store it under the gateway's key, and under the earlier ones if it precedes the model, as ingest does."""
        reading, index = Reading(*fields), self.models.index(self.model)
        is_earlier = get_time_us(reading.time_s) < self.activations_us[-1] and reading.sensor != FAR_FLOW
        for model in self.models[0 if is_earlier else index : index + 1]:
            self.store_reading(model, reading, is_omitted)

    def store_reading(self, model, reading, is_omitted=False):
        """Store it under the key that its gateway has in `model`."""
        row, time_us = model.rows[reading.sensor], get_time_us(reading.time_s)
        (batch,) = create_batches(model.keys.wire_index[row], time_us, reading.value, reading.quality)
        payload, is_future = bytearray(encode_batch(batch, 0, 0)), reading.quality & Quality.FUTURE
        header = np.frombuffer(payload, HEADER_DTYPE, 1)
        header["reading_count"], header["gateway_index"] = 1, model.keys.gateway_key[model.layout.sensor_gateway[row]]
        header["flags"], header["newest_offset_us"] = (HAS_FUTURE_READINGS, -1) if is_future else (0, 0)
        shard = self.shards[model.areas[reading.sensor]]
        entry = shard.append_entry(bytes(payload), time_us, time_us, is_omitted)
        self.stored.append((self.models.index(model), shard.area, entry, reading))

    def list_readings(self, time_s):
        """Return the readings in the newest version's cuts, under the keys that the model at `time_s` has or had."""
        counts = {area: decode_cut(cut)[1] for area, cut in self.manifests[-1].parts[0].get_area_cuts().items()}
        return [
            reading
            for model, area, entry, reading in self.stored
            if entry.index < counts[area].get(entry.stream_id, 0)
            if reading.sensor == FAR_FLOW or self.activations_us[model] <= get_time_us(time_s)
        ]

    def move_gateway(self):
        """As `model apply` does, copy the overrides in force. Of the readings, only the fresh flows are forwarded."""
        self.model = self.models[self.models.index(self.model) + 1]
        self.activations_us.append(self.now_us + 1)
        for shard in self.shards:
            shard.restart_node()
        for sensor, override in self.overrides:
            if override.expires_at_us > self.now_us:
                self.append_override(sensor, override)
        for reading in dict.fromkeys(item[-1] for item in self.stored):
            if reading.sensor == NEAR_FLOW and reading.time_s >= self.time_s - MAX_AGE_S:
                self.store_reading(self.model, reading)
        self.replace_worker()

    def replace_worker(self, has_states=True):
        """Without `has_states`, the base version is one of release 0.4.0."""
        if self.tracker is not None:
            self.tracker.close()
        self.tracker = CrewReportTracker(self.model.system, self, self, self.request_review)
        self.tracker.start_generation(self.manifests[-1] if self.manifests else None, AREAS)
        for record in self.records[len(self.manifests)] if self.manifests and has_states else ():
            self.tracker.adopt_states(record.area, record.crew_reports)

    def restart_nodes(self):
        for shard in self.shards:
            shard.restart_node()

    def advance_time(self, duration_s):
        self.loop.run_until_complete(asyncio.sleep(duration_s))
        self.now_us += round(duration_s * 1e6)

    def publish_versions(self, count):
        return [self.publish_version() for _ in range(count)][-1]

    def publish_version(self, interval_s=1.0, **options):
        self.advance_time(interval_s)
        return self.loop.run_until_complete(self._run_attempt(**options))

    async def _run_attempt(self, is_decided=True, frameless_areas=(), racing_readings=(), is_committed=True):
        """`racing_readings` are stored after the frames were built, and before the summaries."""
        as_of_us, model, tracker = self.now_us, self.model, self.tracker
        cuts = self.manifests[-1].parts[0].get_area_cuts() if self.manifests else dict.fromkeys(AREAS, b"")
        frames = dict.fromkeys(AREAS)
        tracker.request_summaries(as_of_us)
        for shard in self.shards:
            if shard.is_up and shard.area not in frameless_areas:
                (frames[shard.area],), cuts[shard.area] = (
                    shard.table.build_frames([shard.area], as_of_us),
                    shard.get_cut(),
                )
        for reading in racing_readings:
            self.add_reading(*reading)
        covered = await tracker.add_frames(as_of_us, frames, cuts, ())
        tracker.apply_reports(as_of_us, frames, covered)
        state, has_frame = estimate_breaker(model, frames, is_decided), [frames[area] is not None for area in AREAS]
        unexplained_areas, openings = [] if is_decided else [model.area], [model.breaker_row] * self.is_branch_open
        tracker.add_estimates(as_of_us, frames, {model.area: state}, unexplained_areas, has_frame, lambda _: openings)
        encoded, self.frames = tracker.encode_states(), frames
        if is_committed:
            part = PartRef(tuple(AREAS), None, None, tuple(cuts[area] for area in AREAS), tuple(AREAS))
            self.manifests.append(
                Manifest(len(self.manifests) + 1, as_of_us, as_of_us, model.system.content_hash, (part,), ())
            )
            self.records[len(self.manifests)] = [
                AreaRecord(area, None, b"", b"", cuts[area], has_frame[area], crew_reports=encoded.get(area, b""))
                for area in AREAS
            ]
        is_overruled = any(item.overruled_at_us for data in encoded.values() for item in decode_states(data))
        return Result(bool(state.breakers["reason"][model.breaker_row] == Reason.OVERRIDE), is_overruled)

    def get_evidence(self):
        """Return the breaker's in the newest frame."""
        return Evidence(self.frames[self.model.area].breakers["evidence"][self.model.breaker_row])

    def is_applied_in_past(self, time_s):
        """Return whether the state at `time_s`, as the newest version knows it, rests on the report."""
        return self.loop.run_until_complete(self._estimate_past(self.manifests[-1], get_time_us(time_s), None))[1]

    async def _estimate_past(self, head, time_us, assumed):
        system = await self.load_model(head, time_us)
        model, (frames, _) = (
            self.models[int(system.content_hash)],
            await self.fetch_frames(system, head, time_us, AREAS),
        )
        base = await self.find_version_as_of(time_us, head)
        decisions = await PastReports(self, self).decide_reports(system, base, head, time_us, frames, assumed)
        decisions.update_frames(frames, time_us)
        state = estimate_breaker(model, frames, True)
        assert assumed is None or assumed in map(get_report_id, frames[model.area].reports)
        return state, state.breakers["reason"][model.breaker_row] == Reason.OVERRIDE

    async def call(self, shard, request, *_, **__):
        self.shards[shard].request_count += 1
        if not self.shards[shard].is_up:
            raise UnavailableError(f"{shard=} is down")
        return await self.shards[shard].service.summarize_readings(request)

    async def request_review(self, request):
        if not self.is_history_up:
            raise UnavailableError("the history node is down")
        return await self.reviewer.review_report(request)

    async def compute_unstored_state(self, head, time_us, area, assumed):
        self.past_state_count += 1
        await asyncio.sleep(self.review_delay_s)
        return (await self._estimate_past(head, time_us, assumed))[0]

    async def fetch_frames(self, system, manifest, time_us, areas, sensors=()):
        model, cuts, frames, slots = (
            self.models[int(system.content_hash)],
            manifest.parts[0].get_area_cuts(),
            {},
            np.zeros(len(sensors), SLOT_DTYPE),
        )
        for area in areas:
            table = self.shards[area].build_table(model, cuts[area], time_us)
            (frames[area],) = table.build_frames([area], time_us)
            slots = np.where(table.arrays.slots["stamp"][list(sensors)] != 0, table.arrays.slots[list(sensors)], slots)
        return frames, slots

    async def get_head(self):
        if not self.manifests:
            raise UnavailableError("no version has been published yet")
        return self.manifests[-1]

    async def read_areas(self, manifest, areas):
        return [self.records[manifest.version][area] for area in areas]

    async def find_version_as_of(self, time_us, head):
        return next((item for item in self.manifests[: head.version][::-1] if item.as_of_us <= time_us), None)

    async def list_activations(self, head):
        return [SimpleNamespace(first_as_of_us=time_us) for time_us in self.activations_us[: int(head.model_hash) + 1]]

    async def load_model(self, head, time_us=None):
        time_us = head.as_of_us if time_us is None else time_us
        return self.models[sum(item.first_as_of_us <= time_us for item in await self.list_activations(head)) - 1].system


def estimate_breaker(model, frames, is_decided):
    """Return the state of the breaker's area. An estimate that is not decided has not tested the flows yet."""
    state = create_unknown_area_state(model.system.partition, model.area)
    if (frame := frames[model.area]) is None:
        return state
    result, evidence = state.breakers[model.breaker_row], frame.breakers[model.breaker_row]
    reasons = {Evidence.OVERRIDE: Reason.OVERRIDE, Evidence.FRESH: Reason.MEASURED}
    result["reason"], result["position"] = reasons.get(evidence["evidence"], Reason.NO_EVIDENCE), evidence["position"]
    flows = [
        frames[model.areas[name]].quantities[model.get_row(name, model.system.partition.quantity_start)]
        for name in FLOWS
        if is_decided and frames[model.areas[name]] is not None
    ]
    for position in (DIFFERS, AGREES):
        if ages_us := [flow["oldest_age_us"] for flow in flows if flow["value"] == position]:
            if result["reason"] == Reason.NO_EVIDENCE or result["position"] != position:
                result["reason"], result["position"] = Reason.INFERRED_FROM_FLOWS, position
                result["evidence_age_us"] = min(ages_us)
            break
    return state
