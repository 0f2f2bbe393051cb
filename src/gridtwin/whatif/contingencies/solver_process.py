"""The child of a what-if node that solves shares of N-1 runs, by default at background priority."""

import sys
import time

import msgspec

from gridtwin.contingency.security.base_cases import PreparedAnalysis, prepare_version
from gridtwin.protocol.contingencies import ContingencyRequest
from gridtwin.runtime.jobs import prepare_child, serve_jobs
from gridtwin.runtime.priority import Priority
from gridtwin.runtime.process import release_freed_memory
from gridtwin.versions.codec import decode_keyframe, decode_states
from gridtwin.whatif.contingencies.messages import AnalyzeShare, ShareResult
from gridtwin.whatif.contingencies.runs import SHARE_SIZE

MAX_ROW_VIOLATION_COUNT = 20
MAX_EXISTING_VIOLATION_COUNT = 1000


class ShareSolver:
    def __init__(self) -> None:
        self._prepared: tuple[ContingencyRequest, PreparedAnalysis] | None = None
        """Only one, which holds 0.5 GiB at 370,000 buses."""
        self._cpu_time_s = 0.0

    def _prepare_run(self, job: AnalyzeShare) -> PreparedAnalysis:
        request = job.request
        if self._prepared is None or self._prepared[0] != request:
            assert request.version is not None
            self._prepared = None
            state = decode_states([decode_keyframe(keyframe) for keyframe in job.keyframes], job.deltas)
            prepared = prepare_version(job.model.load_system(), state, request.version, job.as_of_us, request.outages)
            del prepared.summary.existing_violations[MAX_EXISTING_VIOLATION_COUNT:]
            self._prepared = request, prepared
        return self._prepared[1]

    def solve_share(self, job: AnalyzeShare) -> bytes:
        prepared = self._prepare_run(job)
        numbers = prepared.outages[job.share_index * SHARE_SIZE :][:SHARE_SIZE].tolist()
        rows = prepared.analysis.analyze_outages(numbers, MAX_ROW_VIOLATION_COUNT)
        previous_s, self._cpu_time_s = self._cpu_time_s, time.process_time()
        return msgspec.msgpack.encode(ShareResult(prepared.summary, rows, self._cpu_time_s - previous_s))


if __name__ == "__main__":
    prepare_child(Priority[sys.argv[1]] if len(sys.argv) > 1 else Priority.BACKGROUND)
    serve_jobs(AnalyzeShare, ShareSolver().solve_share, release_freed_memory)
