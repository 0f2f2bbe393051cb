"""Repeats a worker's states while the whole grid has no evidence. Estimating that costs more than a storm does.

See journal/stage-kernels.md.
"""

import math
from collections.abc import Mapping

from gridtwin.arrays import IndexArray, RecordArray
from gridtwin.estimation.compilation import compile_entry
from gridtwin.estimation.parameters import STEP_MEMORY_US
from gridtwin.model.frame import Evidence, Frame, QuantityFlag
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.model.state import Label, State

_FRESH, _OVERRIDE, _DISPUTED = int(Evidence.FRESH), int(Evidence.OVERRIDE), int(QuantityFlag.DISPUTED)
_UNKNOWN = int(Label.UNKNOWN)


@compile_entry
def is_frame_empty(
    quantities: RecordArray, reports: RecordArray, gateway_age_us: IndexArray, breakers: RecordArray
) -> bool:
    """Return whether a frame has no evidence, and a state's `breakers` have only the frame's last reports."""
    for age_us in gateway_age_us:
        if age_us <= MAX_READING_AGE_US:
            return False
    for quantity in quantities:
        if not math.isnan(quantity.value) or quantity.flags & _DISPUTED:
            return False
    for index in range(len(breakers)):
        report, breaker = reports[index], breakers[index]
        is_shown = breaker.last_report_time_us == report.last_report_time_us and breaker.evidence == report.evidence
        is_shown &= breaker.last_report_position == report.sensor_position
        if report.evidence in (_FRESH, _OVERRIDE) or breaker.label != _UNKNOWN or not is_shown:
            return False
    return True


class IdleStates:
    def __init__(self, max_reading_age_us: int) -> None:
        self._min_duration_us = max_reading_age_us + STEP_MEMORY_US
        """By then, nothing that the estimator remembers of the last reading affects a state."""
        self.states: dict[int, State] = {}
        """Of the latest complete attempt, if its frames were empty."""
        self._empty_since_us = self.as_of_us = 0
        self.is_repeating = False

    def clear(self) -> None:
        self.states, self.is_repeating = {}, False

    @property
    def is_idle(self) -> bool:
        """Whether the states may be repeated for further empty frames."""
        return bool(self.states) and self.as_of_us - self._empty_since_us >= self._min_duration_us

    def can_repeat(self, as_of_us: int, frames: Mapping[int, Frame | None]) -> bool:
        """`frames` are normalized, for each of the worker's areas."""
        is_same_work = self.is_idle and as_of_us >= self.as_of_us and frames.keys() == self.states.keys()
        return is_same_work and _are_frames_empty(frames, self.states)

    def record_attempt(
        self, as_of_us: int, frames: Mapping[int, Frame | None], states: dict[int, State], was_empty: bool
    ) -> None:
        """Call this after a live attempt with a silent grid. `was_empty` if the previous one left `states`."""
        has_setting = any((state.settings["label"] != _UNKNOWN).any() for state in states.values())
        if not has_setting and _are_frames_empty(frames, states):
            self._empty_since_us = self._empty_since_us if was_empty and as_of_us >= self.as_of_us else as_of_us
            self.states, self.as_of_us = states, as_of_us


def _are_frames_empty(frames: Mapping[int, Frame | None], states: Mapping[int, State]) -> bool:
    return all(
        frame is not None
        and len(frame.excluded) == 0
        and is_frame_empty(frame.quantities, frame.breakers, frame.gateway_age_us, states[area].breakers)
        for area, frame in frames.items()
    )
