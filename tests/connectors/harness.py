"""A session and its points on a virtual clock, without sockets or a cluster."""

from typing import NamedTuple

from gridtwin.connectors.device_points import DevicePoints
from gridtwin.connectors.point_list import parse_point_list
from gridtwin.connectors.protocols import get_protocol
from gridtwin.connectors.queues import ReadingQueues
from gridtwin.connectors.samples import ALL_STATIONS
from gridtwin.model.sensors import Quality
from gridtwin.model.times import parse_time

START_US = parse_time("2027-01-08T12:00:00Z")
INTERMEDIATE, OPEN, CLOSED, BAD = range(4)


class Reading(NamedTuple):
    time_us: int
    value: float
    quality: int


class Connection:
    """`rows` are those of a point list. A sensor whose ID starts with cb is a breaker."""

    def __init__(self, device, rows, columns="sensor_id,gateway_id,address", now_us=START_US):
        point_list = parse_point_list("\n".join([columns, *rows]).encode(), [device])
        self.now_us, self._queues = now_us, ReadingQueues(len(point_list.gateway_ids))
        self.clock_error_us = 0
        """Of the gateway's wall clock. `now_us` is the true time, and also the monotonic one."""
        clocks = (lambda: self.now_us + self.clock_error_us), (lambda: self.now_us)
        self.points = DevicePoints(device, point_list, self._queues, *clocks)
        self._sensor_ids = [name.decode() for name in self.points.sensor_ids.tolist()]
        self.points.points["sensor_index"] = range(len(self._sensor_ids))
        self.points.points["is_breaker"] = [name.startswith("cb") for name in self._sensor_ids]
        self._readings = {name: [] for name in self._sensor_ids}
        self.points.declare_loss(ALL_STATIONS, Quality.COMMUNICATION_LOST, 0)
        self.session = get_protocol(device).create_session(device, self.points.stations, self.points, now_us)

    def take_output(self):
        output = bytes(self.session.output)
        self.session.output.clear()
        return output

    def receive_data(self, data):
        """Deliver `data` 1 ms later, and return what the session has sent."""
        self.now_us += 1000
        self.session.receive_data(data, self.now_us)
        return self.take_output()

    def advance_time(self, duration_s):
        self.now_us += round(duration_s * 1e6)
        if self.points.needs_snapshot:
            self.points.needs_snapshot = False
            self.session.request_snapshot()
        self.points.expire_points()
        self.session.handle_tick(self.now_us)
        return self.take_output()

    def list_readings(self, sensor_id):
        """Return all so far, in the order in which they were reported."""
        for gateway in range(len(self._queues.lists) - 1):
            columns = (column.tolist() for column in self._queues.take_readings(gateway) or ())
            for index, value, time_us, quality in zip(*columns, strict=True):
                self._readings[self._sensor_ids[index]].append(Reading(time_us, value, quality))
        return self._readings[sensor_id]

    def get_newest(self, sensor_id):
        return max(self.list_readings(sensor_id), default=Reading(0, 0.0, Quality.COMMUNICATION_LOST))

    def get_value(self, sensor_id):
        """Return what the cluster would trust if the sensor reported on change, or None."""
        reading = self.get_newest(sensor_id)
        return None if reading.quality else reading.value
