"""One estimate from files in one process, by the frame and estimation code of the cluster."""

import time
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np

from gridtwin.arrays import BoolArray
from gridtwin.errors import InvalidInputError
from gridtwin.estimation.local import estimate_frames
from gridtwin.model.assembly import build_system, choose_area_count
from gridtwin.model.importers.measurements import CurrentPhasors
from gridtwin.model.importers.system import read_model_with_sensors
from gridtwin.model.sensors import Quality, Readings, SensorKind, Sensors, compute_max_reading_age_us
from gridtwin.model.state import BUS_COLUMNS, State
from gridtwin.model.system import System
from gridtwin.model.tables import find_rows, select_rows
from gridtwin.telemetry.offline import build_frames
from gridtwin.topology.estimator import AnyEstimator, create_estimator

MAX_CLOCK_LEAD_US = 86_400_000_000
"""A reading this far ahead of the machine's clock does not set the default as-of time, unless all readings are."""
REPORT_SAMPLE_INTERVAL_US = 4_000_000
"""Less than the time for which a frame shows a breaker's operation."""
MAX_TIMED_CHANGE_COUNT = 16
"""Each takes two frames. An earlier change of a setting is known only within REPORT_SAMPLE_INTERVAL_US."""
_PHASOR_ITERATION_LIMIT = 30
_PHASOR_TOLERANCE_PU = 1e-9


@dataclass(frozen=True)
class Estimate:
    system: System
    state: State
    as_of_us: int
    expired_sensor_count: int
    """Sensors that have readings, but none that counts at the as-of time. On-change sensors do not count."""
    notes: list[str]
    """For the user: what was skipped or assumed."""


def estimate_files(
    model_path: Path,
    sensors_path: Path | None = None,
    readings_path: Path | None = None,
    as_of_us: int | None = None,
    area_count: int | None = None,
    rejects_bad_data: bool = True,
    frequency_hz: float | None = None,
) -> Estimate:
    model = read_model_with_sensors(model_path, sensors_path, frequency_hz)
    notes = list(model.notes)
    assert model.sensors is not None
    system = build_system(model.grid, model.sensors, area_count or choose_area_count(model.grid))
    if readings_path is not None:
        from gridtwin.model.importers.telemetry_csv import read_readings  # Imports pyarrow.

        readings = read_readings(readings_path, system.sensors, notes)
    elif model.readings is not None:
        readings = _adopt_readings(model.readings, model.sensors, system.sensors, as_of_us)
    else:
        raise InvalidInputError(f"model={str(model_path)!r} has no readings for these sensors; pass --readings")
    if as_of_us is None:
        as_of_us = find_newest_valid_time(readings, time.time_ns() // 1000)
    estimator = create_estimator(system, rejects_bad_data=rejects_bad_data)
    if readings_path is None and model.current_phasors is not None:
        state = _estimate_with_current_phasors(estimator, readings, as_of_us, model.current_phasors)
    else:
        state = estimate_readings(estimator, readings, as_of_us)
    return Estimate(system, state, as_of_us, _count_expired_sensors(system.sensors, readings, as_of_us), notes)


def estimate_readings(estimator: AnyEstimator, readings: Readings, as_of_us: int) -> State:
    estimator.reset()
    system = estimator.system
    for time_us in _list_report_times(system.sensors, readings, as_of_us):
        estimator.record_earlier_reports(time_us, dict(enumerate(build_frames(system, readings, time_us))))
    return estimate_frames(system, build_frames(system, readings, as_of_us), as_of_us, estimator)


def _list_report_times(sensors: Sensors, readings: Readings, as_of_us: int) -> list[int]:
    """Return the earlier times whose frames show the changes of breakers and settings that a scan may precede."""
    if not (sensors.scan_period_s > 0).any():
        return []
    start_us = as_of_us - int(compute_max_reading_age_us(sensors).max())
    reports = select_rows(readings, sensors.kind[readings.sensor_index] > SensorKind.BREAKER)
    reports = select_rows(reports, np.lexsort((reports.event_time_us, reports.sensor_index)))
    is_change = (np.diff(reports.sensor_index) == 0) & (np.diff(reports.value) != 0)
    times_us = np.unique(reports.event_time_us[1:][is_change])
    times_us = times_us[(start_us < times_us) & (times_us <= as_of_us)][-MAX_TIMED_CHANGE_COUNT:]
    samples_us = np.arange(start_us, as_of_us, REPORT_SAMPLE_INTERVAL_US)
    return list(np.unique(np.concatenate([samples_us, times_us - 1, times_us])).tolist())


def find_newest_valid_time(readings: Readings, now_us: int) -> int:
    """Return the newest event time, preferring good readings that are not far in the future."""
    if len(readings) == 0:
        raise InvalidInputError("there are no readings, so the as-of time has no default; pass --as-of")
    time_us = readings.event_time_us
    is_valid: BoolArray = np.ones(len(readings), np.bool_)
    for is_preferred in (readings.quality == Quality.GOOD, time_us <= now_us + MAX_CLOCK_LEAD_US):
        if (is_valid & is_preferred).any():
            is_valid &= is_preferred
    return int(time_us[is_valid].max())


def _adopt_readings(readings: Readings, source: Sensors, target: Sensors, as_of_us: int | None) -> Readings:
    """Convert a model's own measurements to the system's sensor order. They are valid at any as-of time."""
    readings = replace(readings, sensor_index=find_rows(target.id, source.id)[0][readings.sensor_index])
    return readings if as_of_us is None else replace(readings, event_time_us=np.full(len(readings), as_of_us))


def _count_expired_sensors(sensors: Sensors, readings: Readings, as_of_us: int) -> int:
    age_us = as_of_us - readings.event_time_us
    is_expired = np.zeros(len(sensors), np.bool_)
    is_expired[readings.sensor_index] = True
    is_fresh = (age_us >= 0) & (age_us <= compute_max_reading_age_us(sensors)[readings.sensor_index])
    is_expired[readings.sensor_index[is_fresh]] = False
    return int(np.count_nonzero(is_expired & ~sensors.is_on_change))


def _estimate_with_current_phasors(
    estimator: AnyEstimator, readings: Readings, as_of_us: int, phasors: CurrentPhasors
) -> State:
    """Iterate S = V * conj(I) with the estimated voltages. A phasor whose voltage is not determined is omitted."""
    system = estimator.system
    bus, _ = find_rows(system.grid.buses.id, phasors.bus_id)
    reading_id = system.sensors.id[readings.sensor_index]
    p_row, has_p = find_rows(reading_id, phasors.p_sensor_id)
    q_row, has_q = find_rows(reading_id, phasors.q_sensor_id)
    factor = np.where(has_p & has_q, 1 + 0j, np.nan)
    for iteration in range(_PHASOR_ITERATION_LIMIT + 1):
        if iteration == _PHASOR_ITERATION_LIMIT:
            factor[:] = np.nan
        value, power = readings.value.copy(), phasors.power_mva * factor
        value[p_row[has_p]], value[q_row[has_q]] = power.real[has_p], power.imag[has_q]
        state = estimate_readings(estimator, select_rows(replace(readings, value=value), ~np.isnan(value)), as_of_us)
        magnitude, angle_deg = (
            state.buses["value"][bus, BUS_COLUMNS.index(name)] for name in ("voltage_pu", "angle_deg")
        )
        updated = magnitude * np.exp(1j * np.deg2rad(np.where(phasors.is_global, angle_deg, 0)))
        if np.all(np.isnan(factor) | (np.abs(updated - factor) < _PHASOR_TOLERANCE_PU)):
            break
        factor = np.where(np.isnan(factor), np.nan, updated)
    return state
