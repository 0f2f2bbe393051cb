"""Describes a sensor of the model as API responses do."""

from gridtwin.model.sensors import FIRST_BRANCH_KIND, SensorKind, Side
from gridtwin.model.system import System
from gridtwin.protocol.operator import SensorInfo


def describe_sensor(system: System, sensor_index: int) -> SensorInfo:
    sensors = system.sensors
    kind = SensorKind(sensors.kind[sensor_index])
    is_on_bus = kind < FIRST_BRANCH_KIND
    elements = system.grid.buses if is_on_bus else system.grid.branches
    return SensorInfo(
        sensor_id=sensors.id[sensor_index].decode(),
        sensor_index=int(sensor_index),
        gateway_id=sensors.gateway_id[sensors.gateway_index[sensor_index]].decode(),
        kind=kind.name.lower(),
        element_id=int(elements.id[sensors.element_index[sensor_index]]),
        side=None if is_on_bus else "from" if sensors.side[sensor_index] == Side.FROM else "to",
        sigma=None if kind == SensorKind.BREAKER else float(sensors.sigma[sensor_index]),
        reporting="on_change" if sensors.is_on_change[sensor_index] else "periodic",
    )
