"""Distinguishes a gateway whose clock is slow from a batch that was delayed. It does no I/O and reads no clock.

Both have a `sent_at_us` behind the cluster clock. Only causality separates them: a batch is sent after its
connection's Welcome, so a `sent_at_us` before that time proves a slow clock. Where a lag has no proof and may be
a clock's, the gateway must reconnect, which yields a new Welcome. See journal/slow-gateway-clocks.md.
"""

from collections.abc import Sequence
from typing import Protocol

import numpy as np

from gridtwin.arrays import BoolArray, IndexArray, Int64Array, RecordArray
from gridtwin.ingest.validation import Verdict
from gridtwin.ingest.wrong_clocks import WrongClockTable
from gridtwin.model.sensors import MAX_READING_AGE_US, Quality
from gridtwin.protocol.batch import (
    HEADER,
    HEADER_DTYPE,
    HEADER_SIZE,
    IS_OF_UNKNOWN_CLOCK,
    LIVE_WINDOW_US,
    MAX_CLOCK_LEAD_US,
    MAX_EVENT_TIME_US,
    MAX_UNPROVEN_DURATION_US,
    READING_DTYPE,
)

MAX_CLOCK_LAG_US = MAX_CLOCK_LEAD_US
MAX_LEAD_CHANGE_US = 500_000
"""A gateway's lead that differs from its verified one by more than this may be caused by this node's clock."""
WARNING_INTERVAL_US = 1_000_000


class ClockedConnection(Protocol):
    is_closing: bool
    judges_own_clock: bool
    start_time_us: int
    """The cluster time of the Hello."""
    welcome_time_us: int
    """The cluster time before every transmission of a batch, or 0 if the gateway did not wait for the Welcome."""


class _Lag:
    """Exists for a connection from a batch that lags until one that does not."""

    def __init__(self, start_us: int) -> None:
        self.start_us = start_us
        self.proven_us = 0
        """The clock is slow by at least this much."""
        self.sent_at_us = 0
        """Of the last batch."""
        self.was_idle = False
        self.next_warning_us = start_us

    @property
    def is_clock_slow(self) -> bool:
        return self.proven_us > MAX_CLOCK_LAG_US


class ClockMonitor:
    """Checks the batches of one channel. Connections without lag cost no work in Python."""

    def __init__(self, gateway_count: int, wrong_clocks: WrongClockTable | None = None) -> None:
        self._wrong_clocks = wrong_clocks or WrongClockTable()
        self._last_sent_at_us, self._correct_at_us, self._verified_lead_us = np.zeros((3, gateway_count), np.int64)
        self._lags: dict[ClockedConnection, _Lag] = {}

    def add_gateways(self, count: int) -> None:
        arrays = self._last_sent_at_us, self._correct_at_us, self._verified_lead_us
        self._last_sent_at_us, self._correct_at_us, self._verified_lead_us = np.pad(arrays, ((0, 0), (0, count)))

    def remove_closed_connections(self) -> None:
        self._lags = {connection: lag for connection, lag in self._lags.items() if not connection.is_closing}

    def get_unchecked_times_us(
        self, connections: Sequence[ClockedConnection], gateways: IndexArray, messages: Sequence[bytes], now_us: int
    ) -> tuple[Int64Array, BoolArray]:
        """Return `unchecked_since_us` for each batch: the start of its connection, or its clock's last correct time.

        If the gateway does not judge its backlog, and its clock still has an earlier error, that error's start counts.
        The second array marks those batches.
        """
        times_us = np.maximum([connection.start_time_us for connection in connections], self._correct_at_us[gateways])
        has_known_error = np.zeros(len(gateways), np.bool_)
        for row in self._wrong_clocks.list_rows(gateways):
            _, _, _, flags, *_, sent_at_us = HEADER.unpack_from(messages[row])
            lead_us = sent_at_us - now_us
            if (not connections[row].judges_own_clock or flags & IS_OF_UNKNOWN_CLOCK) and (
                clock := self._wrong_clocks.find_clock(gateways[row], lead_us)
            ):
                has_known_error[row] = True
                times_us[row] = min(times_us[row], max(clock.from_us - lead_us + MAX_CLOCK_LEAD_US, 1))
        return times_us, has_known_error

    def check_leads(self, results: RecordArray, is_time_verified: bool) -> None:
        """Set the verdict of the batches that are ahead of this node's clock, unless that is known to be right.

        `is_time_verified` says that the cluster clock was sampled after the batches arrived.
        """
        leads_us, gateways = results["max_lead_us"], results["gateway_index"]
        is_ahead = leads_us > MAX_CLOCK_LEAD_US
        if is_time_verified:
            self._verified_lead_us[gateways] = leads_us
        else:
            is_unverified = is_ahead & (np.abs(leads_us - self._verified_lead_us[gateways]) > MAX_LEAD_CHANGE_US)
            results["verdict"][is_unverified] = Verdict.LEAD_UNVERIFIED
        self._verified_lead_us[gateways[~is_ahead]] = 0

    def check_batches(
        self, connections: Sequence[ClockedConnection], payload: bytearray, results: RecordArray, now_us: int
    ) -> list[int]:
        """Flag the readings of slow clocks in the validated `payload`, and set the verdict of undecidable batches.

        Returns the rows whose connection is due a ClockWarning.
        """
        leads_us, gateways = results["clock_lead_us"], results["gateway_index"]
        is_checked = (results["verdict"] <= Verdict.REPLAY) & (results["stamped_from_us"] < MAX_EVENT_TIME_US)
        is_lagging = leads_us < -MAX_CLOCK_LAG_US
        is_selected = is_checked & is_lagging
        if self._lags or is_selected.any():
            watched = {*self._lags, *(connections[row] for row in np.flatnonzero(is_selected).tolist())}
            is_selected = is_checked & np.array([connection in watched for connection in connections])
        warning_rows = []
        for row in np.flatnonzero(is_selected).tolist():
            self._check_batch(connections[row], payload, results[row : row + 1], now_us)
            lag = self._lags.get(connections[row])
            if lag is not None and not lag.is_clock_slow and now_us >= lag.next_warning_us:
                lag.next_warning_us = now_us + WARNING_INTERVAL_US
                warning_rows.append(row)
        self._last_sent_at_us[gateways[is_checked]] = now_us + np.minimum(leads_us[is_checked], 0)
        is_correct = is_checked & (np.abs(leads_us) <= MAX_CLOCK_LAG_US)
        self._correct_at_us[gateways[is_correct]] = now_us + np.minimum(leads_us[is_correct], 0)
        self._wrong_clocks.remove_clocks(gateways[is_correct])
        for row in np.flatnonzero(is_checked & ~is_correct).tolist():
            connection, lag = connections[row], self._lags.get(connections[row])
            is_proven = leads_us[row] > 0 or (lag is not None and lag.is_clock_slow)
            if is_proven and not connection.judges_own_clock:
                self._wrong_clocks.record_clock(
                    *results[["gateway_index", "stamped_from_us", "clock_lead_us"]][row].item()
                )
        return warning_rows

    def _check_batch(self, connection: ClockedConnection, payload: bytearray, result: RecordArray, now_us: int) -> None:
        lead_us, offset, gateway, from_us = result[
            ["clock_lead_us", "offset", "gateway_index", "stamped_from_us"]
        ].item()
        sent_at_us, lag = now_us + lead_us, self._lags.pop(connection, None)
        if connection.start_time_us > now_us:  # The cluster clock was set back, so the Welcome proves nothing.
            connection.start_time_us, connection.welcome_time_us, lag = now_us, 0, None
        # A delay only adds to a lag, so a smaller one means that the clock has been set forward.
        if lag is not None and -lead_us < max(MAX_CLOCK_LAG_US, lag.proven_us - MAX_CLOCK_LAG_US):
            header = np.frombuffer(payload, HEADER_DTYPE, 1, offset)[0]
            if lag.is_clock_slow and header["reported_from_us"] <= lag.sent_at_us < header["reported_until_us"]:
                header["reported_from_us"] = header["reported_until_us"] = 0  # It starts on the slow clock.
            lag = None
        if lead_us >= -MAX_CLOCK_LAG_US:
            return
        lag = self._lags[connection] = lag or _Lag(now_us)
        lag.proven_us = max(lag.proven_us, connection.welcome_time_us - sent_at_us)
        last_us = self._last_sent_at_us[gateway]
        # A connection that was idle, as a standby is, has missed any step of the clock.
        lag.was_idle |= sent_at_us - max(last_us, lag.sent_at_us, connection.start_time_us) > MAX_READING_AGE_US
        lag.sent_at_us = sent_at_us
        if lag.is_clock_slow:
            _flag_batch(payload, offset, from_us, sent_at_us + MAX_CLOCK_LEAD_US)
        elif (
            lag.was_idle
            or lead_us < -LIVE_WINDOW_US
            or sent_at_us < last_us - MAX_CLOCK_LAG_US
            or now_us - lag.start_us > MAX_UNPROVEN_DURATION_US
        ):
            result["verdict"] = Verdict.CLOCK_UNVERIFIED


def _flag_batch(payload: bytearray, offset: int, from_us: int, until_us: int) -> None:
    """Flag the readings and void the claim in [from_us, until_us]. Other event times are not from the slow clock."""
    header = np.frombuffer(payload, HEADER_DTYPE, 1, offset)[0]
    stamps = np.frombuffer(payload, READING_DTYPE, header["reading_count"], offset + HEADER_SIZE)["stamp"]
    times_us = header["base_time_us"] + (stamps >> 8).astype(np.int64)
    stamps[(times_us >= from_us) & (times_us <= until_us)] |= int(Quality.CLOCK_UNSYNCHRONIZED)
    if header["reported_from_us"] <= until_us and header["reported_until_us"] >= from_us:
        header["reported_from_us"] = header["reported_until_us"] = 0
