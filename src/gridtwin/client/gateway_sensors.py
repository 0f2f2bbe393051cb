"""Agrees a gateway's sensor table with each centre, and keeps it in the spool."""

import math
import time

import structlog
from msgspec.structs import replace

from gridtwin.client.gateway_delivery import Delivery
from gridtwin.client.gateway_readings import ReadingBuffer
from gridtwin.client.gateway_translation import Translation
from gridtwin.client.spool import Spool
from gridtwin.client.spool_metadata import SENSOR_TABLE_KEY, MetadataWriter
from gridtwin.protocol import gateway as wire

SAVE_RETRY_DELAY_S = 5.0

logger = structlog.get_logger()


class SensorTableKeeper:
    """The gateway's table has the sensors of every centre. A centre with another table gets translated batches."""

    def __init__(self, gateway_id: str, spool: Spool | None, writer: MetadataWriter, keeps_indices: bool) -> None:
        """With `keeps_indices`, the application encodes wire indices itself."""
        self.next_save_s = math.inf
        """When to try again to write the table to the spool."""
        self._gateway_id, self._spool, self._writer, self._keeps_indices = gateway_id, spool, writer, keeps_indices
        self._buffer: ReadingBuffer | None = None

    def complete_hello(self, hello: wire.Hello, buffer: ReadingBuffer | None, delivery: Delivery) -> wire.Hello:
        if buffer is None:
            needs_sensors = not self._keeps_indices or self._spool is not None
            return replace(hello, needs_sensors=needs_sensors, restore_id=delivery.restore_id)
        hashes = buffer.sensor_table_hash, buffer.definitions_hash
        table_hash, definitions_hash = delivery.translation.cluster_hashes if delivery.translation else hashes
        hello = replace(hello, sensor_table_hash=table_hash, definitions_hash=definitions_hash)
        if hello.channel == "replay":  # Only the Welcome of the live channel sets the translation.
            return hello
        sensor_id = next(filter(None, buffer.sensors.ids), None)
        return replace(hello, needs_sensors=definitions_hash is None, cached_sensor_id=sensor_id)

    def adopt_table(self, buffer: ReadingBuffer, delivery: Delivery, sensors: wire.SensorTable, now_us: int) -> bool:
        """Apply the table of the centre of `delivery`. Return whether readings had been held back from it."""
        hashes = sensors.compute_hash(), wire.hash_definitions(sensors.definitions)
        if delivery.translation is not None and delivery.translation.cluster_hashes == hashes:
            return False
        previous = buffer.sensors
        translation = Translation(previous, sensors, self._keeps_indices)
        buffer.set_sensors(translation.sensors, now_us)
        if (partner := delivery.partner) is not None and buffer.sensors != previous:
            table = previous if partner.translation is None else partner.translation.cluster
            other = Translation(buffer.sensors, table, self._keeps_indices)
            partner.set_translation(None if other.is_identity else other)
        if not translation.is_identity and (unknown_ids := translation.unknown_ids):
            logger.error("sensors_not_in_model", gateway_id=self._gateway_id, sensor_ids=unknown_ids[:10])
        return delivery.set_translation(None if translation.is_identity else translation)

    def save_table(self, buffer: ReadingBuffer | None) -> None:
        """Until this succeeds, a restart needs the cluster or uses the earlier table, whose indices stay valid."""
        self.next_save_s, self._buffer = math.inf, buffer
        if self._spool is not None:
            self._writer.schedule_write(self._write_table, [SENSOR_TABLE_KEY])

    def _write_table(self) -> None:
        if self._spool is not None and self._buffer is not None:
            try:
                self._spool.save_sensors(self._buffer.sensors)
            except OSError as error:
                logger.error("sensor_table_not_saved", error=str(error))
                self.next_save_s = time.monotonic() + SAVE_RETRY_DELAY_S
