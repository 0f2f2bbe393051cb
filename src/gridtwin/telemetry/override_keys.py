"""In the log and between nodes, `Override.sensor_index` is a permanent key; elsewhere it is a row of one model."""

import msgspec

from gridtwin.model.catalog import PointCatalog
from gridtwin.model.system import System
from gridtwin.telemetry.overrides import Override


def convert_to_stored(system: System, override: Override) -> Override:
    if system.keys is None:
        return override
    return msgspec.structs.replace(override, sensor_index=int(system.keys.sensor_key[override.sensor_index]))


def convert_from_stored(catalog: PointCatalog, override: Override) -> Override | None:
    """Return None if the model lacks the sensor."""
    row = catalog.find_sensor_row(override.sensor_index)
    return None if row is None else msgspec.structs.replace(override, sensor_index=row)
