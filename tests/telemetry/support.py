"""A small system with named sensors, and log payloads that have passed the ingest validation."""

import functools

import numpy as np

from gridtwin.ingest.validation import RESULT_DTYPE, validate_batches
from gridtwin.model.assembly import build_system
from gridtwin.model.frame import RejectionReason
from gridtwin.model.sensors import SensorKind, Sensors
from gridtwin.protocol.batch import Batch, create_batches, encode_batch
from gridtwin.protocol.gateway import ACKNOWLEDGEMENT
from gridtwin.protocol.packing import BatchPacker
from gridtwin.simulator.synthetic import create_synthetic_grid
from gridtwin.telemetry.layout import TableLayout
from gridtwin.telemetry.table import TelemetryTable

NOW_US = 1_800_000_000_000_000
OPEN, CLOSED = 1.0, 2.0
GATEWAY_IDS = ("gw-a", "gw-b", "gw-far")
_PACKER = BatchPacker()


def get_time_us(offset_s):
    return NOW_US + round(offset_s * 1e6)


@functools.cache
def create_system():
    """gw-a and gw-b measure the same bus in area 0, and gw-far a bus in area 1."""
    grid = create_synthetic_grid(40, 1)
    voltage = SensorKind.VOLTAGE_PU
    grid = build_system(grid, _create_sensors([("v", 0, voltage, 0, 0.01, False)]), 2).grid
    near_bus, far_branch = int(grid.branches.from_bus_index[0]), len(grid.branches) - 1
    far_bus = int(grid.branches.from_bus_index[far_branch])
    power, breaker = SensorKind.P_FLOW_MW, SensorKind.BREAKER
    rows = [
        *((f"p{number}", 0, power, 0, 1.0, False) for number in (1, 2, 3, 4)),
        *((f"p{number}", 1, power, 0, 1.0, False) for number in (5, 6)),
        ("v", 0, voltage, near_bus, 0.01, False),
        ("angle1", 0, SensorKind.ANGLE_DEG, near_bus, 0.1, False),
        ("angle2", 0, SensorKind.ANGLE_DEG, near_bus, 0.1, False),
        ("cb-change", 0, breaker, 0, np.nan, True),
        ("cb-second", 1, breaker, 0, np.nan, False),
        ("cb-periodic", 2, breaker, far_branch, np.nan, False),
        ("v-far", 2, voltage, far_bus, 0.01, False),
        ("q-change", 0, SensorKind.Q_FLOW_MVAR, 0, 1.0, True),
        ("q-scanned", 2, SensorKind.Q_FLOW_MVAR, far_branch, 1.0, False),
    ]
    system = build_system(grid, _create_sensors(rows), 2)
    assert sorted(np.diff(system.partition.gateway_start)) == [1, 2]
    return system


def _create_sensors(rows):
    ids, gateways, kinds, elements, sigmas, is_on_change = zip(*rows, strict=True)
    return Sensors(
        np.array(ids, np.bytes_),
        np.array(gateways, np.int32),
        np.array(kinds, np.uint8),
        np.array(elements, np.int32),
        np.zeros(len(rows), np.uint8),
        np.array(sigmas),
        np.array(is_on_change),
        np.array(GATEWAY_IDS[: max(gateways) + 1], np.bytes_),
        scan_period_s=np.where(np.array(ids) == "q-scanned", 10.0, np.nan),
        deadband=np.where(np.array(ids) == "q-change", 3.0, np.nan),
    )


@functools.cache
def get_layout():
    return TableLayout(create_system())


def get_sensor(sensor_id):
    return create_system().sensors.id.tolist().index(sensor_id.encode())


def get_gateway(gateway_id):
    return create_system().sensors.gateway_id.tolist().index(gateway_id.encode())


def get_wire_index(sensor_id):
    system, sensor = create_system(), get_sensor(sensor_id)
    return sensor - int(system.gateway_sensor_start[system.sensors.gateway_index[sensor]])


def get_area(sensor_id):
    layout = get_layout()
    return int(layout.gateway_area[layout.sensor_gateway[get_sensor(sensor_id)]])


def create_payload(gateway_id, readings=(), claim=None, arrival_s=None, clock_lead_s=0.0, max_claim_s=16):
    """`readings` are (sensor_id, offset_s, value[, quality]); `claim` is (from, until) in seconds from NOW_US.

    Heartbeats claim the part of `claim` before its last `max_claim_s`.
    """
    layout = get_layout()
    rows = [(get_wire_index(name), get_time_us(time_s), value, *rest, 0)[:4] for name, time_s, value, *rest in readings]
    batches = create_batches(*zip(*rows, strict=True)) if rows else [Batch(b"", get_time_us(claim[1]))]
    if claim is not None:
        from_us, until_us = map(get_time_us, claim)
        batch, step_us = batches[-1], round(max_claim_s * 1e6)
        while True:
            batch.reported_from_us, batch.reported_until_us = max(from_us, until_us - step_us), until_us
            if (until_us := batch.reported_from_us) == from_us:
                break
            batches.append(batch := Batch(b"", until_us))
    arrival_us = get_time_us(100 if arrival_s is None else arrival_s)
    payload = bytearray().join(encode_batch(batch, 0, arrival_us + round(clock_lead_s * 1e6)) for batch in batches)
    validate_batches(
        np.frombuffer(payload, np.uint8),
        np.full(len(batches), get_gateway(gateway_id), np.int32),
        layout.gateway_sensor_start,
        layout.is_breaker,
        layout.is_on_change,
        arrival_us,
        results := np.zeros(len(batches), RESULT_DTYPE),
        np.zeros(len(batches) * ACKNOWLEDGEMENT.size, np.uint8),
    )
    return _PACKER.pack_batches(payload, results["offset"].copy())


def encode_frames(frames):
    tables = ((frame.quantities, frame.breakers, frame.excluded, frame.gateway_age_us) for frame in frames)
    return [table.tobytes() for group in tables for table in group]


class FrameView:
    """Looks up the rows of all areas' frames by sensor ID."""

    def __init__(self, frames):
        self.frames = frames
        self.excluded = {
            create_system().sensors.id[row["sensor_index"]].decode(): RejectionReason(row["reason"])
            for frame in frames
            for row in frame.excluded
        }

    def get_quantity(self, sensor_id):
        return np.concatenate([frame.quantities for frame in self.frames])[self._get_target(sensor_id)]

    def get_breaker(self, sensor_id):
        return np.concatenate([frame.breakers for frame in self.frames])[self._get_target(sensor_id)]

    def encode(self):
        return encode_frames(self.frames)

    def _get_target(self, sensor_id):
        return create_system().sensor_target_index[get_sensor(sensor_id)]


def create_table(payloads=(), as_of_s=-1000.0):
    table = TelemetryTable(get_layout(), [0, 1], get_time_us(as_of_s))
    for payload in payloads:
        table.add_entry(payload)
    return table


def view_table(table, as_of_s=0.0):
    return FrameView(table.build_frames([0, 1], get_time_us(as_of_s)))


def build_view(*payloads, as_of_s=0.0):
    return view_table(create_table(payloads), as_of_s)
