"""The timing of each gateway and sensor: what the point list declares, and what it does not."""

from dataclasses import replace

import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.model.sensors import IS_DISCRETE, Sensors
from gridtwin.simulator.sampling import create_generator
from gridtwin.simulator.scenario import Scenario, TimingSpec

GATEWAY_SHARE_OF_SPREAD = 0.7
"""The part of a report's delay that all sensors of a gateway share."""


def declare_timing(sensors: Sensors, spec: TimingSpec, flush_interval_ms: int, seed: int) -> Sensors:
    """Return `sensors` with their scan periods, deadbands and flush intervals, in multiples of `flush_interval_ms`."""
    random, gateway_count = create_generator(seed, "declared timing"), len(sensors.gateway_id)

    def round_to_intervals(duration_s: np.ndarray) -> np.ndarray:
        return np.asarray(np.maximum(1, np.round(duration_s * 1000 / flush_interval_ms)) * flush_interval_ms / 1000)

    mode = ((random.permutation(gateway_count) + 0.5) / gateway_count)[sensors.gateway_index]
    is_analog = ~IS_DISCRETE[sensors.kind]
    is_scanned = is_analog & (mode < spec.scan_fraction)
    has_deadband = is_analog & (1 - mode < spec.deadband_fraction)
    scan_period_s = round_to_intervals(random.uniform(*spec.scan_period_s, gateway_count))[sensors.gateway_index]
    deadband = random.uniform(*spec.deadband_sigmas, gateway_count)[sensors.gateway_index] * sensors.sigma
    flush_interval_s = np.full(gateway_count, np.nan)
    if spec.flush_interval_s is not None:
        low, high = np.log(spec.flush_interval_s)
        flush_interval_s = round_to_intervals(np.exp(random.uniform(low, high, gateway_count)))
    return replace(
        sensors,
        is_on_change=sensors.is_on_change | has_deadband,
        scan_period_s=np.where(is_scanned, scan_period_s, np.nan),
        deadband=np.where(has_deadband, deadband, np.nan),
        gateway_flush_interval_s=flush_interval_s,
    )


def set_gateway_timing(scenario: Scenario, sensors: Sensors, seed: int, gateways: RecordArray) -> None:
    """Fill the flush periods, link delays and clock errors of `gateways` (GATEWAY_DTYPE)."""
    random, spec, count = create_generator(seed, "gateway timing"), scenario.timing, len(gateways)
    period = np.nan_to_num(sensors.gateway_flush_interval_s * 1e6 / scenario.flush_interval_us, nan=1.0)
    gateways["flush_period"] = np.round(period)
    gateways["flush_residue"] = random.integers(gateways["flush_period"])
    gateways["link_delay_us"] = 2 * np.round(500 * random.uniform(*spec.link_delay_ms, count))
    gateways["clock_offset_us"] = np.round(1000 * spec.clock_error_ms * random.uniform(-1.0, 1.0, count))


def set_sensor_timing(scenario: Scenario, sensors: Sensors, seed: int, table: RecordArray) -> None:
    """Fill the scan intervals, deadbands and report delays of `table` (SENSOR_DTYPE)."""
    random = create_generator(seed, "sensor timing")
    table["scan_interval"] = np.round(np.nan_to_num(sensors.scan_period_s) * 1e6 / scenario.flush_interval_us)
    table["deadband"] = np.nan_to_num(sensors.deadband)
    share = GATEWAY_SHARE_OF_SPREAD * random.random(len(sensors.gateway_id))[sensors.gateway_index]
    share += (1 - GATEWAY_SHARE_OF_SPREAD) * random.random(len(sensors))
    table["report_delay_us"] = 4 * np.floor(250 * scenario.timing.event_spread_ms * share)
