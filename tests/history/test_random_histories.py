"""Past states of random histories with late gateways, stalled meters and redundant sensors have no false value."""

import numpy as np
import pytest

from tests.estimation.timeline import LOADS, SETTING_POINTS, SPUR_ID, create_ring_system, list_points
from tests.history.late_timeline import LateTimeline


def create_history(seed):
    """Return a timeline with one event among late readings, and the time of that event."""
    random, names = np.random.default_rng(seed), list(list_points())
    backups = [name for name in names if random.random() < 0.2 and name not in SETTING_POINTS] if seed % 2 else []
    omitted = (
        [n for n in names if random.random() < 0.25 and n[0] in "pqv" and n not in backups] if seed % 4 > 1 else []
    )
    scanned_buses = () if seed % 3 else tuple(LOADS)
    system = create_ring_system(
        int(random.choice([1, 3])), scanned_buses=scanned_buses, backups=backups, omitted=omitted
    )
    timeline, sensors = LateTimeline(system, seed), system.sensors
    timeline.advance(0.5)
    due_times_s = (random.uniform(0.5, limit_s, len(sensors)) for limit_s in (1, 10))
    timeline.due_times_s[:] = np.where(np.isnan(sensors.scan_period_s), *due_times_s)
    timeline.advance(5.5)
    gateway_ids = sensors.gateway_id.astype(str)
    late_ids = [name for name in sorted(gateway_ids) if random.random() < random.choice([0.2, 0.5, 1])]
    if random.random() < 0.3:
        is_late = np.isin(gateway_ids[sensors.gateway_index], late_ids) & (sensors.sigma > 0)
        timeline.late_sensors = set(timeline.sensor_ids[is_late])
    else:
        timeline.late_gateways = set(late_ids)
    timeline.advance(round(random.uniform(0.2, 6), 1))
    event_time_s = timeline.time_s
    apply_random_event(timeline, random)
    timeline.advance(round(random.uniform(0, 7), 1))
    timeline.late_gateways, timeline.late_sensors = set(), set()
    timeline.advance(round(event_time_s + 13 - timeline.time_s, 1))
    return timeline, event_time_s


def apply_random_event(timeline, random):
    kind = random.choice(["load", "brief load", "trip", "tap", "bias", "none", "reclosing"])
    bus_id = int(random.choice([2, 3, 5, 6, 9, 10]))
    if kind in ("load", "brief load"):
        timeline.change_load(bus_id, 25)
    elif kind in ("trip", "reclosing"):
        timeline.switch_branch(int(random.integers(1, 8)) if kind == "trip" else SPUR_ID, False)
    elif kind == "tap":
        timeline.change_setting("tap", 4)
    elif kind == "bias":
        sensor_id = str(random.choice([name for name in timeline.sensor_ids if name[0] == "p"]))
        timeline.filters[sensor_id] = lambda value: value + 20
    timeline.advance(1)
    if kind == "brief load":
        timeline.change_load(bus_id, -25)
    timeline.advance(1)
    if kind == "reclosing":
        timeline.switch_branch(SPUR_ID, True)


@pytest.mark.parametrize("seed", [*range(8), 48])
def test_past_states_have_no_false_value(seed):
    """In seed 48, an estimate from few new scans places a load step at the wrong bus."""
    timeline, event_time_s = create_history(seed)
    for delay_s in (0.1, 0.8, 1.3, 2.2, 3.5, 5.2, 8.7):
        time_s = round(event_time_s + delay_s, 1)
        assert timeline.list_errors(time_s, timeline.compute_past_state(time_s), 5.0) == [], delay_s


def test_a_late_scan_of_a_dead_bus_refutes_no_later_reclosing():
    timeline, event_time_s = create_history(99)
    assert len(timeline.compute_past_state(round(event_time_s + 2.2, 1)).rejections) == 0
