"""Collects the GatewayRecord of one gateway process. A `row` is a gateway's position within the process."""

import numpy as np

from gridtwin.arrays import IndexArray, Int64Array, RecordArray
from gridtwin.protocol.batch import MAX_READING_COUNT, Batch
from gridtwin.simulator.encoding import DigestBuilder, describe_flush
from gridtwin.simulator.record import FLUSH_RECORD_DTYPE, GatewayRecord, GatewaySummary
from gridtwin.simulator.simulation import Simulation
from gridtwin.simulator.traffic import BACKLOG_END_US

LIVE_DIGEST_INTERVAL_US = 1_000_000
BACKLOG_DIGEST_INTERVAL_US = 60_000_000
MAX_SCHEDULE_LAG_P99_MS = 25.0
"""The schedule is held if 99% of the measured flushes are at most this late and none is skipped. Lag is never
deducted from freshness."""

BacklogToken = tuple[int, int, int]
"""A backlog batch: its window, and the range of that window's readings."""


class Recorder:
    def __init__(self, simulation: Simulation, gateways: IndexArray) -> None:
        self._simulation = simulation
        self._gateways = gateways
        scenario = simulation.scenario
        self._flushes = np.zeros((len(gateways), scenario.flush_count), FLUSH_RECORD_DTYPE)
        self._acknowledged_at_us = np.zeros((scenario.flush_count, len(gateways)), np.int64).data
        """By flush first, so that consecutive acknowledgements share cache lines."""
        self._is_skipped = np.ones(scenario.flush_count, bool)
        self._remaining_counts: dict[tuple[int, int], int] = {}
        """The unacknowledged readings of each flush that the client splits, by row and flush index."""
        epoch_us = simulation.start_time_us + simulation.clock_offset_us[gateways]
        self._epoch_us = epoch_us
        # Reading back takes one request for each distinct start, so clocks that are nearly right share theirs.
        origin_us = np.where(simulation.has_wrong_clock[gateways], epoch_us, simulation.start_time_us)
        live_count = (scenario.length_us - BACKLOG_END_US) // LIVE_DIGEST_INTERVAL_US + 2
        self._live = DigestBuilder(epoch_us, origin_us + BACKLOG_END_US, LIVE_DIGEST_INTERVAL_US, live_count)
        backlog_count = -(-scenario.backlog.span_s * 1_000_000 // BACKLOG_DIGEST_INTERVAL_US) if scenario.backlog else 1
        backlog_start_us = origin_us + BACKLOG_END_US - backlog_count * BACKLOG_DIGEST_INTERVAL_US
        self._backlog = DigestBuilder(epoch_us, backlog_start_us, BACKLOG_DIGEST_INTERVAL_US, backlog_count)
        self._pending_backlog: set[tuple[int, BacklogToken]] = set()
        self._rejected_backlog: set[tuple[int, BacklogToken]] = set()
        self._backlog_reading_count = 0
        self._backlog_end_us: int | None = None
        self.skipped_flush_count = 0

    def add_flushes(self, flush_index: int, flushes: RecordArray, readings: RecordArray, newest_us: Int64Array) -> None:
        """Record the content of one flush of every gateway; `newest_us` holds offsets. Another thread may call this."""
        self._live.add_offered(flushes, readings, np.arange(len(flushes), dtype=np.int32))
        self._is_skipped[flush_index] = False
        counts = self._flushes["reading_count"][:, flush_index] = flushes["end"] - flushes["start"]
        for row in np.flatnonzero(counts > MAX_READING_COUNT).tolist():
            self._remaining_counts[row, flush_index] = int(counts[row])
        self._flushes["newest_event_time_us"][:, flush_index] = np.where(
            (counts > 0) & ~flushes["has_unset_clock"], self._epoch_us + newest_us, 0
        )

    def add_transmissions(self, flush_index: int, sent_at_us: list[int]) -> None:
        self._flushes["sent_at_us"][:, flush_index] = sent_at_us

    def add_discard(self, row: int, flush_index: int) -> None:
        self._flushes["is_discarded"][row, flush_index] = True

    def add_backlog_batch(self, row: int, token: BacklogToken, readings: RecordArray) -> None:
        self._backlog.add_offered(describe_flush(readings), readings, np.array([row], np.int32))
        self._pending_backlog.add((row, token))

    def add_acknowledgement(self, row: int, batch: Batch, now_us: int) -> None:
        if not isinstance(token := batch.token, int):
            self._pending_backlog.discard((row, token))
            self._backlog_reading_count += batch.reading_count
            self._backlog_end_us = now_us
            return
        if self._remaining_counts and (row, token) in self._remaining_counts:
            self._remaining_counts[row, token] -= batch.reading_count
            if self._remaining_counts[row, token] > 0:
                return
            del self._remaining_counts[row, token]
        self._acknowledged_at_us[token, row] = now_us

    def add_refusal(self, row: int, token: int | BacklogToken, now_us: int) -> None:
        if isinstance(token, int):
            flush = self._flushes[row, token]
            flush["refusal_count"] += 1
            flush["refused_at_us"] = flush["refused_at_us"] or now_us

    def add_rejection(self, row: int, token: int | BacklogToken, reading_count: int) -> None:
        if isinstance(token, int):
            self._flushes["rejected_count"][row, token] += reading_count
        else:
            self._rejected_backlog.add((row, token))

    def build_record(self, cpu_cores: float) -> GatewayRecord:
        """Call this once, after the last response."""
        traffic, flushes = self._simulation.traffic, self._flushes
        flushes["acknowledged_at_us"] = np.asarray(self._acknowledged_at_us).T
        is_incomplete = (flushes["acknowledged_at_us"] == 0) | (flushes["rejected_count"] > 0)
        is_incomplete &= (flushes["reading_count"] > 0) | self._is_skipped
        for flush_index in np.flatnonzero(is_incomplete.any(axis=0)).tolist():
            rows = np.flatnonzero(is_incomplete[:, flush_index]).astype(np.int32)
            for group in np.array_split(rows, len(rows) // 64 + 1):
                content = traffic.generate_flushes(self._gateways[group], flush_index)
                if self._is_skipped[flush_index]:  # A later flush may have sent duplicates of these readings.
                    self._live.add_offered(*content, group)
                self._live.add_unacknowledged(*content, group)
        for row, (window_index, start, end) in self._pending_backlog | self._rejected_backlog:
            readings = traffic.generate_backlog_window(int(self._gateways[row]), window_index)[start:end]
            self._backlog.add_unacknowledged(describe_flush(readings), readings, np.array([row], np.int32))
        summary = self._summarize_run(cpu_cores)
        return GatewayRecord(self._gateways, flushes, self._live.build_table(), self._backlog.build_table(), summary)

    def _summarize_run(self, cpu_cores: float) -> GatewaySummary:
        simulation, scenario = self._simulation, self._simulation.scenario
        first_index = min(scenario.get_offset_us(0) // scenario.flush_interval_us, scenario.flush_count - 1)
        flushes = self._flushes[:, first_index:]
        scheduled_us = simulation.tables.gateways["phase_us"][self._gateways, None] + simulation.start_time_us
        scheduled_us = scheduled_us + np.arange(first_index, scenario.flush_count) * scenario.flush_interval_us
        is_sent, is_acknowledged = flushes["sent_at_us"] > 0, flushes["acknowledged_at_us"] > 0
        lag_ms = (flushes["sent_at_us"] - scheduled_us)[is_sent] / 1000 if is_sent.any() else np.zeros(1)
        response_ms = (flushes["acknowledged_at_us"] - flushes["sent_at_us"])[is_acknowledged] / 1000
        reconnect_s = []
        periods = simulation.tables.gateways["flush_period"][self._gateways, None]
        previous = np.arange(is_sent.shape[1]) - periods
        was_sent = np.take_along_axis(is_sent, np.maximum(previous, 0), axis=1) | (previous < 0)
        for row, index in np.argwhere(is_sent & ~was_sent):
            times_us = flushes["acknowledged_at_us"][row, index:]
            first_us = times_us[times_us > 0].min(initial=simulation.end_us)
            reconnect_s.append(max(0.0, float(first_us - scheduled_us[row, index]) / 1e6))
        backlog_count = int(simulation.traffic.backlog_counts[self._gateways].sum())
        lag_p99_ms = float(np.percentile(lag_ms, 99))
        backlog = scenario.backlog
        return GatewaySummary(
            gateway_count=len(self._gateways),
            offered_reading_count=int(flushes["reading_count"].sum()),
            acknowledged_reading_count=int(
                (flushes["reading_count"] - flushes["rejected_count"])[is_acknowledged].sum()
            ),
            rejected_reading_count=int(flushes["rejected_count"].sum()),
            discarded_reading_count=int(flushes["reading_count"][flushes["is_discarded"]].sum()),
            retry_count=int(flushes["refusal_count"].sum()),
            acknowledgement_p50_ms=float(np.percentile(response_ms, 50)) if len(response_ms) else None,
            acknowledgement_p99_ms=float(np.percentile(response_ms, 99)) if len(response_ms) else None,
            schedule_lag_p99_ms=lag_p99_ms,
            schedule_lag_max_ms=float(lag_ms.max()),
            skipped_flush_count=self.skipped_flush_count,
            is_schedule_held=lag_p99_ms <= MAX_SCHEDULE_LAG_P99_MS and not self.skipped_flush_count,
            cpu_cores=cpu_cores,
            reconnect_max_s=max(reconnect_s, default=None),
            backlog_reading_count=self._backlog_reading_count,
            backlog_remaining_count=backlog_count - self._backlog_reading_count,
            backlog_start_us=simulation.start_time_us + scenario.get_offset_us(backlog.start_s) if backlog else None,
            backlog_end_us=self._backlog_end_us,
        )
