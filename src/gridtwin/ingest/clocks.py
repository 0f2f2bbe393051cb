"""Distinguishes a gateway whose clock is slow from a batch that was delayed. It does no I/O and reads no clock.

Both have a `sent_at_us` behind the cluster clock. Only causality separates them: a batch is sent after its
connection's Welcome, so a `sent_at_us` before that time proves a slow clock. Where a lag has no proof and may be
a clock's, the gateway must reconnect, which yields a new Welcome. See journal/slow-gateway-clocks.md.
"""

from collections.abc import Sequence
from typing import Protocol

import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.ingest.validation import Verdict
from gridtwin.model.sensors import Quality
from gridtwin.protocol.batch import HEADER_DTYPE, HEADER_SIZE, LIVE_WINDOW_US, MAX_CLOCK_LEAD_US, READING_DTYPE

MAX_CLOCK_LAG_US = MAX_CLOCK_LEAD_US
MAX_UNPROVEN_DURATION_US = 30_000_000
"""A connection whose batches all lag for this long is renewed, which exposes a clock that has drifted."""


class ClockedConnection(Protocol):
    is_closing: bool
    welcome_time_us: int
    """The cluster time before every transmission of a batch, or 0 if the gateway did not wait for the Welcome."""


class _Lag:
    """Exists for a connection from a batch that lags until one that does not."""

    def __init__(self, start_us: int) -> None:
        self.start_us = start_us
        self.is_clock_slow = False


class ClockMonitor:
    """Checks the batches of one channel. Connections without lag cost no work in Python."""

    def __init__(self, gateway_count: int) -> None:
        self._last_sent_at_us = np.zeros(gateway_count, np.int64)
        self._lags: dict[ClockedConnection, _Lag] = {}

    def add_gateways(self, count: int) -> None:
        self._last_sent_at_us = np.append(self._last_sent_at_us, np.zeros(count, np.int64))

    def remove_closed_connections(self) -> None:
        self._lags = {connection: lag for connection, lag in self._lags.items() if not connection.is_closing}

    def check_batches(
        self, connections: Sequence[ClockedConnection], payload: bytearray, results: RecordArray, now_us: int
    ) -> None:
        """Flag the readings of slow clocks in the validated `payload`, and set the verdict of undecidable batches."""
        leads_us, gateways = results["clock_lead_us"], results["gateway_index"]
        lagging: dict[ClockedConnection, _Lag] = {}
        for row in np.flatnonzero((leads_us < -MAX_CLOCK_LAG_US) & (results["verdict"] <= Verdict.REPLAY)).tolist():
            connection, lead_us = connections[row], int(leads_us[row])
            lag = lagging[connection] = lagging.get(connection) or self._lags.get(connection) or _Lag(now_us)
            sent_at_us = now_us + lead_us
            lag.is_clock_slow |= sent_at_us < connection.welcome_time_us - MAX_CLOCK_LAG_US
            if lag.is_clock_slow:
                _flag_batch(payload, int(results["offset"][row]), sent_at_us + MAX_CLOCK_LEAD_US)
            elif (
                lead_us < -LIVE_WINDOW_US
                or sent_at_us < self._last_sent_at_us[gateways[row]] - MAX_CLOCK_LAG_US
                or now_us - lag.start_us > MAX_UNPROVEN_DURATION_US
            ):
                results["verdict"][row] = Verdict.CLOCK_UNVERIFIED
        self._last_sent_at_us[gateways] = now_us + np.minimum(leads_us, 0)
        if self._lags:
            for connection in self._lags.keys() & connections:
                del self._lags[connection]
        self._lags |= lagging


def _flag_batch(payload: bytearray, offset: int, until_us: int) -> None:
    """Flag the readings and void the claim up to `until_us`. A later event time is not from the slow clock."""
    header = np.frombuffer(payload, HEADER_DTYPE, 1, offset)[0]
    stamps = np.frombuffer(payload, READING_DTYPE, header["reading_count"], offset + HEADER_SIZE)["stamp"]
    stamps[(stamps >> 8).astype(np.int64) <= until_us - header["base_time_us"]] |= int(Quality.CLOCK_UNSYNCHRONIZED)
    if header["reported_from_us"] <= until_us:
        header["reported_from_us"] = header["reported_until_us"] = 0
