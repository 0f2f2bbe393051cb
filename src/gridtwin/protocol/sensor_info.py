"""Describes a sensor of the model as API responses do."""

from gridtwin.model.sensors import ELEMENT_TYPES, HAS_SIDE, IS_DISCRETE, SensorKind, Side
from gridtwin.model.system import System
from gridtwin.model.validation import get_element_ids
from gridtwin.protocol.operator import SensorInfo


def describe_sensor(system: System, sensor_index: int) -> SensorInfo:
    sensors = system.sensors
    kind = SensorKind(sensors.kind[sensor_index])
    return SensorInfo(
        sensor_id=sensors.id[sensor_index].decode(),
        sensor_index=int(sensor_index),
        sensor_key=int(sensor_index if system.keys is None else system.keys.sensor_key[sensor_index]),
        gateway_id=sensors.gateway_id[sensors.gateway_index[sensor_index]].decode(),
        kind=kind.name.lower(),
        element_id=get_element_ids(system.grid, ELEMENT_TYPES[[kind]], sensors.element_index[[sensor_index]]).item(),
        side=None if not HAS_SIDE[kind] else "from" if sensors.side[sensor_index] == Side.FROM else "to",
        sigma=None if IS_DISCRETE[kind] else float(sensors.sigma[sensor_index]),
        reporting="on_change" if sensors.is_on_change[sensor_index] else "periodic",
    )
