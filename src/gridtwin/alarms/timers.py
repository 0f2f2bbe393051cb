"""What the samples so far show about each element. It does not depend on the alarm list, so a replay rebuilds it."""

import numpy as np

from gridtwin.alarms.rules import OFF_DELAY_US, Finding
from gridtwin.arrays import BoolArray, RecordArray
from gridtwin.model.state import ANALOG_DTYPE, BUS_COLUMNS, Label, State

SAMPLE_INTERVAL_US = 500_000
MAX_SAMPLE_INTERVAL_US = 1_000_000
"""A longer interval between samples is a gap: it could hide a violation that lasts for the on-delay."""
OFF_DELAY_GAP_COUNT = OFF_DELAY_US // MAX_SAMPLE_INTERVAL_US
"""This many gaps between consecutive normal versions end an alarm: a sample covers at most MAX_SAMPLE_INTERVAL_US."""
UNKNOWN_DELAY_US = 2_000_000
"""A value that is unknown for less, as after switching, neither marks its alarm nor restarts the on-delay."""
INJECTION_TIMEOUT_US = 60_000_000
"""A bus counts as one with load or generation until its injection has been known to be 0 for this long."""
MIN_INJECTION_SIGMAS = 5.0
MIN_INJECTION_PU = 1e-4
NEVER = np.iinfo(np.int64).max

_TIMER_DTYPE = np.dtype(
    [
        ("violated_since_us", "<i8"),
        ("violated_duration_us", "<i8"),
        ("normal_since_us", "<i8"),
        ("first_normal_us", "<i8"),  # Like `normal_since_us`, but a gap between consecutive versions keeps it.
        ("normal_gap_count", "<i8"),  # Since `first_normal_us`.
        ("unknown_since_us", "<i8"),
        ("worst", ANALOG_DTYPE),  # Since `violated_since_us`, like the following fields.
        ("worst_version", "<i8"),
        ("worst_as_of_us", "<i8"),
        ("is_worst_lower_bound", "?"),
    ],
    align=True,
)
Timers = dict[str, RecordArray]
"""A column for each field of _TIMER_DTYPE. A pass over the records would take ten times as long."""


def create_timers(row_count: int) -> Timers:
    timers = {name: np.zeros(row_count, _TIMER_DTYPE[name]) for name in _TIMER_DTYPE.names or ()}
    for name in ("violated_since_us", "normal_since_us", "unknown_since_us", "first_normal_us"):
        timers[name][:] = NEVER
    return timers


def advance_timers(
    timers: Timers, finding: Finding, version: int, as_of_us: int, interval_us: int | None, is_consecutive: bool
) -> None:
    """Add one sample. `interval_us` is the time since the previous one, or None after a gap.

    A gap restarts the normal time. It adds one regular interval to a violation, so sparse samples still raise alarms.
    `is_consecutive` means that no version lies between the two samples. OFF_DELAY_GAP_COUNT such gaps with only normal
    samples complete the normal time, so slow versions still end alarms.
    """

    def update_start(name: str, is_running: BoolArray) -> None:
        np.minimum(timers[name], as_of_us, out=timers[name])
        timers[name][~is_running] = NEVER

    is_gap = interval_us is None
    if interval_us is None:
        timers["normal_since_us"][:], interval_us = NEVER, SAMPLE_INTERVAL_US
        if not is_consecutive:
            timers["first_normal_us"][:] = NEVER
    is_still_normal = finding.is_normal & (timers["first_normal_us"] != NEVER)
    if is_gap:
        timers["normal_gap_count"] += 1
    timers["normal_gap_count"][~is_still_normal] = 0
    update_start("first_normal_us", finding.is_normal)
    is_complete = timers["normal_gap_count"] >= OFF_DELAY_GAP_COUNT
    timers["normal_since_us"][is_complete] = timers["first_normal_us"][is_complete]
    was_violated = timers["violated_since_us"] != NEVER
    update_start("normal_since_us", finding.is_normal)
    update_start("unknown_since_us", finding.is_unknown)
    is_interrupted = finding.is_unknown & (timers["unknown_since_us"] > as_of_us - UNKNOWN_DELAY_US)
    is_continued = was_violated & (finding.is_violated | is_interrupted)
    update_start("violated_since_us", finding.is_violated | is_continued)
    timers["violated_duration_us"][was_violated & ~is_continued] = 0
    timers["violated_duration_us"][is_continued] += interval_us
    if finding.values is not None:
        rows = np.flatnonzero(finding.is_violated)
        is_worse = (finding.values["value"][rows] - timers["worst"]["value"][rows]) * finding.signed_deadband > 0
        rows = rows[is_worse | ~was_violated[rows]]
        timers["worst"][rows] = finding.values[rows]
        timers["worst_version"][rows], timers["worst_as_of_us"][rows] = version, as_of_us
        if finding.is_lower_bound is not None:
            timers["is_worst_lower_bound"][rows] = finding.is_lower_bound[rows]


def advance_injection_timers(remaining_us: RecordArray, state: State, base_mva: float, interval_us: int | None) -> None:
    """Restart the timer of each bus that has an injection, and count down where an energized bus has none."""
    is_known, has_injection = state.energized["value"] != 0, np.zeros(len(remaining_us), np.bool_)
    for name in ("p_injection_mw", "q_injection_mvar"):
        cells = state.buses[:, BUS_COLUMNS.index(name)]
        is_known &= cells["label"] != Label.UNKNOWN.value
        threshold = np.fmax(MIN_INJECTION_SIGMAS * cells["sigma"], MIN_INJECTION_PU * base_mva)
        has_injection |= np.abs(cells["value"]) > threshold
    remaining_us[is_known & (remaining_us > 0)] -= interval_us or 0
    remaining_us[has_injection] = INJECTION_TIMEOUT_US
