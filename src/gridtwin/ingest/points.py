"""What the gateway port knows about one model. Gateways are indexed by key, and sensors by point."""

import numpy as np
from msgspec.structs import replace

from gridtwin.arrays import ByteArray, RecordArray
from gridtwin.model.catalog import PointCatalog
from gridtwin.model.sensors import SensorKind
from gridtwin.model.system import System
from gridtwin.protocol.batch import encode_added_counts
from gridtwin.protocol.gateway import SensorTable, hash_definitions
from gridtwin.protocol.sensor_table import Definitions, create_sensor_table, describe_table

_FLAGS_OFFSET = 6
"""In HEADER_DTYPE."""


class GatewayPoints:
    """The readings of retired points are validated and stored like any other, so that a spool can always be sent."""

    def __init__(self, system: System) -> None:
        self.catalog = catalog = PointCatalog(system)
        self.gateway_keys = catalog.newest_gateway_keys
        self.is_breaker = np.array(catalog.get_column("kind") == SensorKind.BREAKER)
        self.is_on_change = np.array(catalog.get_column("is_on_change"))
        self._earlier_tables = frozenset(system.keys.earlier_tables.tolist() if system.keys else ())
        self._table_hashes: dict[int, str] = {}
        self._definitions = Definitions(catalog)
        self._definitions_hashes: dict[int, str | None] = {}
        self.flags = encode_added_counts(catalog.added_point_count)
        """For each gateway key, the header flags that count its added points."""
        self.is_moved = np.ones(len(catalog.gateways), np.bool_)
        """For each gateway key, whether its gateway has had an earlier one."""
        self.is_moved[np.unique(catalog.gateways.id, return_index=True)[1]] = False
        self.has_moved_gateways = bool(self.is_moved.any())
        self._has_added_points = bool(self.flags.any())

    def create_table(self, gateway_key: int) -> SensorTable:
        table = create_sensor_table(self.catalog, gateway_key)
        return replace(table, definitions=self._definitions.list_definitions(gateway_key))

    def has_definitions(self, gateway_key: int, definitions_hash: str) -> bool:
        """Return whether `definitions_hash` is that of the gateway's table, or of a start of it."""
        if self._definitions_hashes.get(gateway_key) != definitions_hash:
            count = definitions_hash.partition("-")[0]
            definitions = self._definitions.list_definitions(gateway_key)[: int(count) if count.isdecimal() else 0]
            self._definitions_hashes[gateway_key] = hash_definitions(definitions)
        return self._definitions_hashes[gateway_key] == definitions_hash

    def get_table_hash(self, gateway_key: int) -> str:
        if gateway_key not in self._table_hashes:
            self._table_hashes[gateway_key] = create_sensor_table(self.catalog, gateway_key).compute_hash()
        return self._table_hashes[gateway_key]

    def is_earlier_table(self, gateway_id: str, table_hash: str) -> bool:
        return describe_table(gateway_id, table_hash) in self._earlier_tables

    def mark_batches(self, payload: ByteArray, results: RecordArray) -> None:
        """Write the count of added points to the flags of the validated batches in `payload`."""
        if self._has_added_points:
            flags, offsets = self.flags[results["gateway_index"]], results["offset"] + _FLAGS_OFFSET
            payload[offsets] |= flags.astype(np.uint8)
            payload[offsets + 1] |= (flags >> 8).astype(np.uint8)
