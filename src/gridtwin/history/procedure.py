"""The order in which a past state reads its further inputs. It does no I/O, so nodes, benchmarks and tests share it."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field

from gridtwin.history.estimator import EncodedVersion, PastEstimate, Version
from gridtwin.model.frame import Frame
from gridtwin.model.state import State


@dataclass
class FrameRequest:
    time_us: int
    areas: Sequence[int]
    is_as_known_at_base: bool = False
    """Only the log entries within the cuts of the base version count, instead of all up to the queried version."""
    frames: Mapping[int, Frame] = field(default_factory=dict)
    """The caller sets this before it takes the next request."""


class PastStateProcedure:
    def __init__(self, estimate: PastEstimate) -> None:
        self._estimate, self._earlier_frames = estimate, dict[int, Mapping[int, Frame]]()

    def generate_requests(self) -> Iterator[FrameRequest]:
        estimate = self._estimate
        if estimate.compared_areas:
            yield (request := FrameRequest(estimate.time_us, estimate.compared_areas, is_as_known_at_base=True))
            estimate.add_base_frames(request.frames)
        while times_us := estimate.list_missing_times(self._earlier_frames):
            for time_us in times_us:
                yield (request := FrameRequest(time_us, estimate.areas))
                self._earlier_frames[time_us] = request.frames

    def compute_state(self, latest: Version | EncodedVersion | None) -> State:
        """Call this after the last request. `latest`, the queried version, may be None unless `needs_lag_variances`."""
        return self._estimate.compute_state(
            self._earlier_frames, latest if self._estimate.needs_lag_variances else None
        )


def run_procedure(
    estimate: PastEstimate, build_frames: Callable[[FrameRequest], Mapping[int, Frame]], latest: Version | None
) -> State:
    """Return the past state, for a caller whose inputs are in memory. `build_frames` may return further areas."""
    procedure = PastStateProcedure(estimate)
    for request in procedure.generate_requests():
        frames = build_frames(request)
        request.frames = {area: frames[area] for area in request.areas}
    return procedure.compute_state(latest)
