"""The raw readings, reports and nominal parameters of an area, in the form in which a search reads them.

Its readings carry no verdict. Their elements are an area's voltages and injections, then the flows and the currents
of its local branch ends.
"""

from typing import NamedTuple

import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.estimation.boundary.exchange import Payload

READING_DTYPE = np.dtype(
    [
        ("value", "<f8"),
        ("variance", "<f4"),  # Infinite without a reading.
        ("sensor_sigma", "<f4"),  # 0 without a sensor.
        ("age_us", "<i4"),  # Of the oldest fused reading.
        ("confirmed_age_us", "<i4"),  # A large change before this would have been reported.
        ("newest_age_us", "<i4"),
        ("first_age_us", "<i4"),  # Of the first reading that the area has seen, before which no step is known.
        ("estimate", "<f4"),  # The previous one, as an operating point for sensitivities; also without a sensor.
        ("step_size", "<f4"),  # Of the sensor's latest step, as a magnitude; 0 without one.
        ("latest_step_size", "<f4"),  # The same at any age, because a fault outlasts STEP_MEMORY_US.
        ("step_age_us", "<i4"),
        ("step_window_us", "<i4"),  # The age of the reading before the step.
        ("gateway", "<i4"),  # In the whole system; -1 without a sensor.
        ("is_determined", "?"),  # For an angle or a voltage: `estimate` is that of a settled solve.
        ("is_zero", "?"),  # Bit for bit.
        ("is_repeated", "?"),  # Bit for bit, with a new event time.
        ("is_transformed", "?"),  # Its latest step reversed it, or multiplied it by a power of ten.
        ("is_late", "?"),  # Its gateway may be holding back a change.
        # FailureDetector has found its gateway frozen, restarted or disagreeing. For an angle: it is an outlier.
        ("is_discordant", "?"),
        # `alignment` sets these in a region's evidence.
        ("is_switched", "?"),  # Its bus is de-energized or newly cut off, or recently was.
        ("has_unknown_shunt", "?"),  # The area sets this for an injection, as in its tables.
        ("open_step_size", "<f4"),  # What the events leave of `step_size`.
        ("shift", "<f4"),  # The part of `value` that advancing it has added.
        ("shift_variance", "<f4"),  # The part of `variance` that advancing the value has added.
        ("change_variance", "<f4"),  # For an event since the reading whose nature is open.
        # For a P injection: the regulating capacity that generator statuses add to the model's.
        ("capacity_change_mw", "<f4"),
    ],
    align=True,
)

STEP_DTYPE = np.dtype(
    [
        ("row", "<i4"),
        ("change", "<f4"),
        ("variance", "<f4"),
        ("start_age_us", "<i4"),
        ("end_age_us", "<i4"),
        ("is_suspect", "?"),
    ],
    align=True,
)
"""The area's `layout.STEP_DTYPE`, with ages and with a row of the evidence."""

END_DTYPE = np.dtype(
    [
        ("impedance", "<c16"),  # The nominal parameters of the end's branch.
        ("from_shunt", "<c16"),
        ("to_shunt", "<c16"),
        ("tap", "<c16"),
        ("switched_flow", "<f4"),  # The flow that the breaker's latest operation interrupted.
        ("change_age_us", "<i4"),
        ("gateway", "<i4"),  # Of the status; -1 for the model's status or a crew report.
        ("report", "u1"),
        (
            "is_presumed_closed",
            "?",
        ),  # It was closed in the model or by a report, and nothing else has been believed since.
        ("is_late", "?"),
        ("may_have_opened", "?"),  # The area's doubt or an event of `alignment` says so, and no status does.
        ("is_aligned", "?"),  # `alignment` has accounted for what its operation did to the energized buses.
        ("has_unknown_tap", "?"),
        ("was_distrusted", "?"),  # The area's conclusion distrusts its gateway, and has not relied on this same report.
        ("closed_age_us", "<i4"),  # Of the latest report of CLOSED; 0 if that is unknown.
        ("scan_age_us", "<i4"),  # Of a status that is older than its gateway's last report; else 0.
    ],
    align=True,
)

SETTING_CHANGE_DTYPE = np.dtype(
    [
        ("change", "<c8"),  # Of a tap's logarithm, or of the power that a shunt or a generator injects.
        ("sigmas", "<f4", 2),  # Of the P and Q of a generator's `change`.
        ("index", "<i4"),  # The from end of a tap's branch, or else a bus.
        ("start_age_us", "<i4"),
        ("end_age_us", "<i4"),
        ("kind", "u1"),
    ],
    align=True,
)
"""A reported change of a setting of this SettingKind, which happened between the two ages."""


class Evidence(NamedTuple):
    readings: RecordArray
    """READING_DTYPE, shape (element_count, 2)."""
    ends: RecordArray
    """END_DTYPE."""
    shunts: RecordArray
    """Complex: the power that each bus's nominal shunt draws at 1 per unit of voltage."""
    steps: RecordArray
    """STEP_DTYPE: those within STEP_MEMORY_US. A region's evidence has none."""
    setting_changes: RecordArray = np.zeros(0, SETTING_CHANGE_DTYPE)
    """Those that a reading may precede."""
    frozen_gateways: RecordArray = np.zeros(0, "<i4")
    """The system's gateways that the area's own searches dispute."""
    suspected_areas: RecordArray = np.zeros(0, "<i4")
    """The other areas in which the area's latest search has found a fault, if it needed a larger region."""


def create_evidence(bus_count: int, end_count: int) -> Evidence:
    return Evidence(
        np.zeros((2 * (bus_count + end_count), 2), READING_DTYPE),
        np.zeros(end_count, END_DTYPE),
        np.zeros(bus_count, np.complex128),
        np.zeros(0, STEP_DTYPE),
    )


_EMPTY_EVIDENCE = create_evidence(0, 0)


def encode_evidence(evidence: Evidence) -> bytes:
    counts = np.array([len(table) for table in evidence], "<i8")
    return b"".join([counts.tobytes(), *(table.view(np.uint8).tobytes() for table in evidence)])


def decode_evidence(payload: Payload) -> Evidence:
    counts = np.frombuffer(payload, "<i8", len(Evidence._fields))
    tables, offset = [], counts.nbytes
    for count, empty in zip(counts.tolist(), _EMPTY_EVIDENCE, strict=True):
        tables.append(table := np.empty((count, *empty.shape[1:]), empty.dtype))
        table.reshape(-1).view(np.uint8)[:] = np.frombuffer(payload, np.uint8, table.nbytes, offset)
        offset += table.nbytes
    return Evidence(*tables)
