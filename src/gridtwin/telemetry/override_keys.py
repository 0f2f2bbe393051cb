"""In the log and between nodes, `Override.sensor_index` is a permanent key; elsewhere it is a row of one model."""

import msgspec
import numpy as np

from gridtwin.model.catalog import PointCatalog, get_keys, list_element_keys
from gridtwin.model.system import System
from gridtwin.telemetry.overrides import Override, create_withdrawal


def convert_to_stored(system: System, override: Override) -> Override:
    if system.keys is None:
        return override
    return msgspec.structs.replace(override, sensor_index=int(system.keys.sensor_key[override.sensor_index]))


def convert_from_stored(catalog: PointCatalog, override: Override) -> Override | None:
    """Return None if the model lacks the sensor."""
    row = catalog.find_sensor_row(override.sensor_index)
    return None if row is None else msgspec.structs.replace(override, sensor_index=row)


def translate_override(catalog: PointCatalog, stored: Override) -> Override | None:
    """Like `convert_from_stored`, but a crew report on a retired sensor still ends its breaker's earlier reports."""
    if (override := convert_from_stored(catalog, stored)) is not None:
        return override
    if stored.kind == "suppression" or not 0 <= stored.sensor_index < len(catalog):
        return None
    system, retired = catalog.system, get_keys(catalog.system).retired
    row = ~catalog.sensor_index[catalog.point_index[stored.sensor_index]]
    breakers = np.flatnonzero(list_element_keys(system, "breaker") == 2 * retired.element_key[row] + retired.side[row])
    if not len(breakers):
        return None
    withdrawal = create_withdrawal(stored, stored.author, stored.reason, stored.created_at_us)
    return msgspec.structs.replace(withdrawal, sensor_index=int(system.breakers.sensor_index[breakers[0]]))


def get_gateway_key(catalog: PointCatalog, sensor_key: int) -> int:
    return int(catalog.get_gateway_keys(catalog.point_index[[sensor_key]])[0])
