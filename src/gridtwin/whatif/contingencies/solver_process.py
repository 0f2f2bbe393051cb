"""The child of a what-if node that solves shares of N-1 runs, at background priority."""

import time
from collections import OrderedDict

import msgspec

from gridtwin.contingency.security.base_cases import PreparedAnalysis, prepare_version
from gridtwin.model.state import concatenate_states
from gridtwin.runtime.jobs import prepare_child, serve_jobs
from gridtwin.runtime.priority import Priority
from gridtwin.runtime.process import retain_freed_memory
from gridtwin.versions.codec import decode_keyframe, decode_state
from gridtwin.whatif.contingencies.messages import AnalyzeShare, ShareResult
from gridtwin.whatif.contingencies.runs import SHARE_SIZE

MAX_PREPARED_COUNT = 2
"""The continuous run and one requested run."""
MAX_ROW_VIOLATION_COUNT = 20
MAX_EXISTING_VIOLATION_COUNT = 1000


class ShareSolver:
    def __init__(self) -> None:
        self._prepared: OrderedDict[str, PreparedAnalysis] = OrderedDict()
        self._cpu_time_s = 0.0

    def _prepare_run(self, job: AnalyzeShare) -> PreparedAnalysis:
        key, request = job.request.compute_id(), job.request
        if key not in self._prepared:
            assert request.version is not None
            if len(self._prepared) == MAX_PREPARED_COUNT:
                self._prepared.popitem(last=False)
            pairs = zip(job.keyframes, job.deltas, strict=True)
            state = concatenate_states([decode_state(decode_keyframe(keyframe), delta) for keyframe, delta in pairs])
            prepared = prepare_version(job.model.load_system(), state, request.version, job.as_of_us, request.outages)
            del prepared.summary.existing_violations[MAX_EXISTING_VIOLATION_COUNT:]
            self._prepared[key] = prepared
        self._prepared.move_to_end(key)
        return self._prepared[key]

    def solve_share(self, job: AnalyzeShare) -> bytes:
        prepared = self._prepare_run(job)
        numbers = prepared.outages[job.share_index * SHARE_SIZE :][:SHARE_SIZE].tolist()
        rows = prepared.analysis.analyze_outages(numbers, MAX_ROW_VIOLATION_COUNT)
        previous_s, self._cpu_time_s = self._cpu_time_s, time.process_time()
        return msgspec.msgpack.encode(ShareResult(prepared.summary, rows, self._cpu_time_s - previous_s))


if __name__ == "__main__":
    prepare_child(Priority.BACKGROUND)
    retain_freed_memory()
    serve_jobs(AnalyzeShare, ShareSolver().solve_share)
