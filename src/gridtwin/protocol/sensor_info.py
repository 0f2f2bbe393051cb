"""Describes a sensor of the model as API responses do."""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridtwin.model.sensors import ELEMENT_TYPES, HAS_SIDE, IS_DISCRETE, SensorKind
from gridtwin.model.system import System
from gridtwin.model.validation import get_element_ids
from gridtwin.protocol.operator import SensorInfo


def describe_sensor(system: System, sensor_index: int) -> SensorInfo:
    return describe_sensors(system, [sensor_index])[0]


def describe_sensors(system: System, sensor_indices: Sequence[int]) -> list[SensorInfo]:
    sensors, rows = system.sensors, np.asarray(sensor_indices, np.int64)
    kinds, kind_names = sensors.kind[rows], {kind.value: kind.name.lower() for kind in SensorKind}
    columns: list[NDArray[Any]] = [
        sensors.id[rows],
        rows,
        rows if system.keys is None else system.keys.sensor_key[rows],
        sensors.gateway_id[sensors.gateway_index[rows]],
        kinds,
        get_element_ids(system.grid, ELEMENT_TYPES[kinds], sensors.element_index[rows]),
        np.where(HAS_SIDE[kinds], sensors.side[rows].astype(np.int8), -1),
        np.where(IS_DISCRETE[kinds], np.nan, sensors.sigma[rows]),
        sensors.is_on_change[rows],
    ]
    return [
        SensorInfo(
            sensor_id=name.decode(),
            sensor_index=index,
            sensor_key=key,
            gateway_id=gateway_id.decode(),
            kind=kind_names[kind],
            element_id=element_id,
            side=None if side < 0 else "to" if side else "from",
            sigma=None if math.isnan(sigma) else sigma,
            reporting="on_change" if is_on_change else "periodic",
        )
        for name, index, key, gateway_id, kind, element_id, side, sigma, is_on_change in zip(
            *(column.tolist() for column in columns), strict=True
        )
    ]
