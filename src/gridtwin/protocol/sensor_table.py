"""The sensor table that a gateway receives."""

import numpy as np

from gridtwin.model.catalog import PointCatalog
from gridtwin.model.sensors import IS_DISCRETE, SensorKind
from gridtwin.protocol.gateway import SensorTable


def create_sensor_table(catalog: PointCatalog, gateway_key: int) -> SensorTable:
    """A removed sensor stays in the table. If its ID has another meaning now, its entry is the empty string."""
    points = catalog.get_points(gateway_key)
    ids, rows = catalog.get_column("id", points), catalog.sensor_index[points]
    kind = catalog.get_column("kind", points)
    is_breaker, is_repeated = kind == SensorKind.BREAKER, IS_DISCRETE[kind] & catalog.get_column("is_on_change", points)
    names = [name.decode() for name in ids.tolist()]
    if (rows < 0).any():
        wire_indices = {names[index]: index for index in np.argsort(rows >= 0, kind="stable").tolist()}
        names = [name if wire_indices[name] == index else "" for index, name in enumerate(names)]
    return SensorTable(names, np.flatnonzero(is_breaker).tolist(), np.flatnonzero(is_repeated).tolist())


def describe_table(gateway_id: str, table_hash: str) -> bytes:
    """Return an item of `Keys.earlier_tables`."""
    return f"{table_hash} {gateway_id}".encode(errors="replace")
