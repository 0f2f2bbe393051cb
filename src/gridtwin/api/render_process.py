"""The child process that decodes versions and formats them."""

import gzip
from collections.abc import Callable
from functools import cached_property, lru_cache

import msgspec

from gridtwin.alarms.elements import describe_elements
from gridtwin.alarms.rules import AreaTelemetry
from gridtwin.alarms.tracker import ConditionTracker
from gridtwin.api import reports
from gridtwin.api.render_jobs import (
    EncodedVersion,
    EvaluateAlarms,
    RenderJob,
    RenderModel,
    RenderRejections,
    RenderState,
    RenderViolations,
)
from gridtwin.model.export import create_header
from gridtwin.model.export.json_state import JsonEncoder
from gridtwin.model.state import State
from gridtwin.model.storage import ModelLocation
from gridtwin.model.system import System
from gridtwin.protocol.alarms import Condition
from gridtwin.runtime.jobs import prepare_child, serve_jobs
from gridtwin.runtime.priority import Priority
from gridtwin.runtime.process import release_freed_memory
from gridtwin.study_cases import export_state
from gridtwin.versions.codec import Keyframe, decode_keyframe, decode_states

MAX_MODEL_COUNT = 1


def decode_version(source: EncodedVersion, get_keyframe: Callable[[bytes], Keyframe] = decode_keyframe) -> State:
    return decode_states(list(map(get_keyframe, source.keyframes)), source.deltas)


class _ModelRenderer:
    def __init__(self, system: System) -> None:
        self.system = system
        self.get_keyframe = lru_cache(system.partition.area_count)(decode_keyframe)
        """For consecutive versions, which share most keyframes."""

    @cached_property
    def _json_encoder(self) -> JsonEncoder:
        return JsonEncoder(self.system)

    def render(self, job: RenderModel | RenderState | RenderViolations | RenderRejections) -> bytes:
        system = self.system
        if isinstance(job, RenderModel):
            return gzip.compress(msgspec.json.encode(reports.describe_model(system)), 4, mtime=0)
        state, version, as_of_us = decode_version(job.source), job.source.version, job.source.as_of_us
        if isinstance(job, RenderViolations):
            report = reports.rank_violations(system, state, job.source.areas, version, as_of_us, job.limit)
            return msgspec.json.encode(report)
        if isinstance(job, RenderRejections):
            return msgspec.json.encode(reports.list_rejections(system, state, version, as_of_us, job.limit))
        areas = None if len(job.source.areas) == system.partition.area_count else job.source.areas
        if job.format == "json":
            return self._json_encoder.encode(state, areas, create_header(version, as_of_us))
        return export_state(system, state, areas, version, as_of_us, job.format)


class JobRunner:
    def __init__(self) -> None:
        self._get_renderer = lru_cache(MAX_MODEL_COUNT)(lambda model: _ModelRenderer(ModelLocation.load_system(model)))
        self._tracker: ConditionTracker | None = None
        self._model: ModelLocation | None = None
        self.has_freed_tables = False
        """Whether the last job replaced the tables of a model."""

    def run_job(self, job: RenderJob) -> bytes:
        model = job.model if isinstance(job, RenderModel) else job.source.model
        is_new_tracker = isinstance(job, EvaluateAlarms) and job.active is not None
        self.has_freed_tables, self._model = model != self._model or is_new_tracker, model
        renderer = self._get_renderer(model)
        if isinstance(job, EvaluateAlarms):
            state = decode_version(job.source, renderer.get_keyframe)
            return msgspec.msgpack.encode(self._evaluate_alarms(renderer.system, state, job))
        return renderer.render(job)

    def _evaluate_alarms(self, system: System, state: State, job: EvaluateAlarms) -> list[Condition] | None:
        tracker = None if job.is_first else self._tracker
        if tracker is None and not job.is_first and job.active is None:
            return None
        if tracker is None or tracker.system.content_hash != system.content_hash or job.active is not None:
            elements = describe_elements(system)
            previous, tracker = tracker, ConditionTracker(system, elements, job.active or ())
            if previous is not None:
                tracker.inherit_timers(previous)
        self._tracker, areas = tracker, [AreaTelemetry(*area) for area in job.areas]
        if job.is_replay:
            tracker.sample_version(state, areas, job.source.version, job.source.as_of_us)
            return []
        return tracker.evaluate_version(state, areas, job.source.version, job.source.as_of_us)


def main() -> None:
    prepare_child(Priority.INTERACTIVE)
    runner = JobRunner()
    serve_jobs(RenderJob, runner.run_job, lambda: release_freed_memory() if runner.has_freed_tables else None)


if __name__ == "__main__":
    main()
