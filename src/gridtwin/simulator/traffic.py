"""The readings that gateways offer, as a pure function of the scenario and the seed."""

from statistics import NormalDist

import numpy as np

from gridtwin.arrays import FloatArray, IndexArray, Int64Array, RecordArray
from gridtwin.model.system import System
from gridtwin.simulator import kernels
from gridtwin.simulator.scenario import Scenario
from gridtwin.simulator.tables import FLUSH_DTYPE, LIVE_START_US, READING_DTYPE, RunTables, find_next_flushes

MIN_BURST_INTENSITY = 0.8
"""The share of a burst's readings that is impaired, unless the scenario's overall fraction is higher."""
MIN_ONLINE_SHARE = 0.8
"""Online gateways make up for the traffic of offline ones, as long as their own share is at least this."""
BACKLOG_END_US = LIVE_START_US - 1
BACKLOG_WINDOW_US = 10_000_000
MIN_MEAN_WINDOW_READING_COUNT = 2000


class Traffic:
    """Generates any live flush or backlog window on demand. Times are offsets from the start of the run."""

    def __init__(self, scenario: Scenario, system: System, tables: RunTables, seed: int) -> None:
        self._sensor_start = np.array(system.gateway_sensor_start, np.int32)
        self.gateway_count = len(tables.gateways)
        quantile_count = kernels.NORMAL_QUANTILE_COUNT
        inverse_cdf = NormalDist().inv_cdf
        self.signals = kernels.SignalTables(
            seed=seed,
            truth=tables.truth,
            flow_times_us=tables.flow_times_us,
            length_us=scenario.length_us,
            sensors=tables.sensors,
            gateway_sensor_start=self._sensor_start,
            corruptions=tables.corruptions,
            drifts=tables.drifts,
            normal_quantiles=np.array([inverse_cdf((index + 0.5) / quantile_count) for index in range(quantile_count)]),
            noise_factor=float(scenario.impairments.noise_factor),
            max_report_delay_us=int(tables.sensors["report_delay_us"].max(initial=0)),
        )
        self.schedule = schedule = _create_schedule(scenario, system, tables)
        source_count = 3 + schedule.max_delay // schedule.burst_length
        window_us = schedule.flush_interval_us + self.signals.max_report_delay_us
        window_ends = np.searchsorted(tables.flow_times_us, tables.flow_times_us + window_us)
        flow_count = 1 + (window_ends - np.arange(len(window_ends))).max()
        sensor_counts = np.diff(self._sensor_start).astype(np.int64)
        periodic_count = schedule.extra_counts.max(axis=0).astype(np.int64) + 2 * sensor_counts + 2
        self._max_flush_sizes = source_count * periodic_count + (flow_count + 2) * sensor_counts
        self._max_flush_sizes *= schedule.flush_periods
        self._buffer = np.empty(0, READING_DTYPE)
        self.backlog_window_starts_us, self.backlog_counts = _plan_backlog(scenario, tables, sensor_counts)

    def generate_flushes(self, gateways: IndexArray, flush_index: int) -> tuple[RecordArray, RecordArray]:
        """Return one FLUSH_DTYPE row for each gateway, and their readings, which the next call overwrites."""
        size = int(self._max_flush_sizes[gateways].sum())
        if size > len(self._buffer):  # Most of this bound is never touched, and so never resident.
            self._buffer = np.empty(size, READING_DTYPE)
        flushes = np.empty(len(gateways), FLUSH_DTYPE)
        kernels.generate_flushes(self.signals, self.schedule, gateways, flush_index, self._buffer, flushes)
        return flushes, self._buffer

    def generate_backlog_window(self, gateway: int, window_index: int) -> RecordArray:
        """Return the readings (READING_DTYPE) that a gateway took in one window of the backlog, oldest first."""
        total, window_count = int(self.backlog_counts[gateway]), len(self.backlog_window_starts_us)
        count = total * (window_index + 1) // window_count - total * window_index // window_count
        readings = np.empty(count, READING_DTYPE)
        if count:
            start_us = int(self.backlog_window_starts_us[window_index])
            kernels.generate_backlog_readings(self.signals, gateway, start_us, BACKLOG_WINDOW_US, readings)
        return readings


def _create_schedule(scenario: Scenario, system: System, tables: RunTables) -> kernels.ScheduleTables:
    def count_flushes(duration_s: float) -> int:
        return max(1, round(duration_s * 1e6) // scenario.flush_interval_us)

    traffic, impairments, gateways = scenario.traffic, scenario.impairments, tables.gateways
    report_interval = count_flushes(traffic.report_interval_s)
    intensity = max(MIN_BURST_INTENSITY, impairments.fraction)
    return kernels.ScheduleTables(
        flush_interval_us=scenario.flush_interval_us,
        flush_count=scenario.flush_count,
        report_interval=report_interval,
        integrity_interval=count_flushes(traffic.integrity_interval_s),
        poll_interval=count_flushes(scenario.timing.integrity_poll_s),
        phase_us=gateways["phase_us"] - gateways["link_delay_us"],
        flush_periods=gateways["flush_period"].astype(np.int64),
        flush_residues=gateways["flush_residue"].astype(np.int64),
        unset_clock_flushes=np.column_stack(
            [_find_first_intervals(scenario, gateways, gateways[f"unset_clock_{side}_us"]) for side in ("start", "end")]
        ),
        offline_flushes=_list_offline_flushes(scenario, tables),
        extra_counts=_compute_extra_counts(scenario, system, tables, report_interval),
        burst_length=count_flushes(impairments.burst_s),
        burst_probability=impairments.fraction / intensity,
        burst_intensity=float(intensity),
        impairment_kinds=np.array([kernels.IMPAIRMENT_KINDS.index(kind) for kind in impairments.kinds], np.int64),
        max_delay=count_flushes(impairments.max_delay_s),
    )


def _list_offline_flushes(scenario: Scenario, tables: RunTables) -> Int64Array:
    periods = np.sort(tables.offline_periods, order="gateway_index")
    gateway = periods["gateway_index"]
    ordinal = np.arange(len(periods)) - np.searchsorted(gateway, gateway)
    flushes = np.zeros((len(tables.gateways), ordinal.max(initial=0) + 1, 2), np.int64)
    for side, field in enumerate(("start_us", "end_us")):
        flushes[gateway, ordinal, side] = _find_first_intervals(scenario, tables.gateways[gateway], periods[field])
    return flushes


def _find_first_intervals(scenario: Scenario, gateways: RecordArray, time_us: Int64Array) -> Int64Array:
    """Return the index of the first flush interval that belongs to each gateway's next flush from `time_us` on."""
    return np.asarray(find_next_flushes(scenario.flush_interval_us, gateways, time_us) - gateways["flush_period"] + 1)


def _compute_extra_counts(scenario: Scenario, system: System, tables: RunTables, report_interval: int) -> FloatArray:
    """Return, for each second of the run and each gateway, the mean readings per flush above the minimum rate."""
    traffic, impairments, gateways = scenario.traffic, scenario.impairments, tables.gateways
    seconds = np.arange(-(-scenario.length_us // 1_000_000))[:, None]
    is_online = np.ones((len(seconds), len(gateways)), bool)
    for period in tables.offline_periods:
        is_online[-(-period["start_us"] // 1_000_000) : period["end_us"] // 1_000_000, period["gateway_index"]] = False
    scan_interval = tables.sensors["scan_interval"]
    relative_rate = np.where(
        scan_interval, report_interval / np.maximum(scan_interval, 1), ~system.sensors.is_on_change
    )
    periodic_counts = np.bincount(system.sensors.gateway_index, relative_rate, len(gateways))
    front_offset = (gateways["front_rank"] / len(gateways) - seconds / traffic.front_crossing_s) % 1.0
    weight = np.where(front_offset < traffic.front_gateway_fraction, traffic.front_factor, 1.0)
    has_shares = np.bincount(system.sensors.gateway_index, tables.sensors["share"], len(gateways)) > 0
    weight *= gateways["traffic_rank"] ** -float(traffic.zipf_exponent) * has_shares
    online_weight = np.maximum((weight * is_online).sum(axis=1), MIN_ONLINE_SHARE * weight.sum(axis=1))

    # Duplicates add to the offered rate, and lost readings are never offered.
    surplus = (impairments.kinds.count("duplicated") - impairments.kinds.count("lost")) / len(impairments.kinds)
    total = traffic.readings_per_s * scenario.flush_interval_us * 1e-6 / max(0.1, 1.0 + impairments.fraction * surplus)
    extra = np.maximum(0.0, total - is_online @ periodic_counts / report_interval)
    return np.ascontiguousarray(weight * (extra / np.maximum(online_weight, 1e-300))[:, None])


def _plan_backlog(scenario: Scenario, tables: RunTables, sensor_counts: Int64Array) -> tuple[Int64Array, Int64Array]:
    """Return the starts of the windows that hold the backlog's readings, and each gateway's reading count.

    A large backlog fills its whole span. A small one uses evenly spaced windows, the same for all gateways, so that
    batches keep a realistic size and the grid is observable at the end of each window.
    """
    backlog = scenario.backlog
    if backlog is None:
        return np.zeros(0, np.int64), np.zeros(len(sensor_counts), np.int64)
    available_count = backlog.span_s * 1_000_000 // BACKLOG_WINDOW_US
    window_count = np.clip(
        backlog.reading_count // (len(sensor_counts) * MIN_MEAN_WINDOW_READING_COUNT), 1, available_count
    )
    windows = np.arange(window_count) * available_count // window_count
    starts_us = BACKLOG_END_US - (available_count - windows) * BACKLOG_WINDOW_US
    weight = np.cumsum(tables.gateways["traffic_rank"] ** -float(backlog.zipf_exponent) * (sensor_counts > 0))
    counts = np.diff(np.round(weight / weight[-1] * backlog.reading_count).astype(np.int64), prepend=0)
    return starts_us, np.minimum(counts, window_count * (BACKLOG_WINDOW_US // 4))
