"""What one gateway process offered, and what the cluster answered."""

import zipfile
from dataclasses import dataclass, fields
from pathlib import Path

import msgspec
import numpy as np

from gridtwin.arrays import IndexArray, Int64Array, RecordArray
from gridtwin.errors import InvalidInputError

FORMAT_VERSION = 1

FLUSH_RECORD_DTYPE = np.dtype(
    [
        ("reading_count", "<i4"),  # Duplicates included.
        ("rejected_count", "<i4"),
        ("refusal_count", "<i4"),  # Retry signals.
        ("is_discarded", "?"),  # The gateway's own buffer was full, so the flush was never transmitted.
        ("newest_event_time_us", "<i8"),  # On the gateway's clock; 0 without readings.
        ("sent_at_us", "<i8"),  # When the flush was handed to the GatewayClient; 0 while the gateway is offline.
        ("refused_at_us", "<i8"),  # Of the first retry signal; 0 without one.
        ("acknowledged_at_us", "<i8"),  # 0 if it was never acknowledged completely.
    ]
)


@dataclass(frozen=True)
class DigestTable:
    """Counts and checksums of distinct readings, with shape (gateway_count, interval_count).

    Column k of a gateway covers the event times from start_us + k * interval_us, on that gateway's clock. The
    acknowledged digests omit every flush that was not acknowledged completely, so they are a lower bound.
    """

    start_us: Int64Array
    """Shape (gateway_count,). The backlog's intervals end before the live ones begin."""
    interval_us: int
    offered_count: Int64Array
    offered_checksum: RecordArray
    """uint64."""
    acknowledged_count: Int64Array
    acknowledged_checksum: RecordArray


class GatewaySummary(msgspec.Struct):
    """Live counts refer to the flushes of the measured period."""

    gateway_count: int
    offered_reading_count: int
    acknowledged_reading_count: int
    rejected_reading_count: int
    discarded_reading_count: int
    retry_count: int
    acknowledgement_p50_ms: float | None
    acknowledgement_p99_ms: float | None
    schedule_lag_p99_ms: float
    schedule_lag_max_ms: float
    skipped_flush_count: int
    is_schedule_held: bool
    cpu_cores: float
    reconnect_max_s: float | None
    """The longest time from the end of an offline period to the acknowledgement of the first flush after it."""
    backlog_reading_count: int
    """The acknowledged readings of the backlog."""
    backlog_remaining_count: int
    backlog_start_us: int | None
    backlog_end_us: int | None
    """The time of the last acknowledgement of the backlog."""
    format_version: int = FORMAT_VERSION


@dataclass(frozen=True)
class GatewayRecord:
    gateway_index: IndexArray
    flushes: RecordArray
    """FLUSH_RECORD_DTYPE, shape (gateway_count, flush_count)."""
    live: DigestTable
    backlog: DigestTable
    summary: GatewaySummary


def save_record(record: GatewayRecord, path: Path) -> None:
    arrays = {"gateway_index": record.gateway_index, "flushes": record.flushes}
    arrays["summary"] = np.frombuffer(msgspec.json.encode(record.summary), np.uint8)
    for name, table in (("live", record.live), ("backlog", record.backlog)):
        arrays |= {f"{name}.{field.name}": getattr(table, field.name) for field in fields(table)}
    partial = path.with_name(f"{path.name}.partial")
    with partial.open("wb") as file:
        np.savez(file, allow_pickle=False, **arrays)
    partial.replace(path)


def load_record(path: Path | str) -> GatewayRecord:
    try:
        with np.load(path) as arrays:
            summary = msgspec.json.decode(arrays["summary"].tobytes(), type=GatewaySummary)
            if summary.format_version != FORMAT_VERSION:
                raise ValueError(f"format_version={summary.format_version}; expected {FORMAT_VERSION}")
            tables = []
            for name in ("live", "backlog"):
                values = {field.name: arrays[f"{name}.{field.name}"] for field in fields(DigestTable)}
                tables.append(DigestTable(**{**values, "interval_us": int(values["interval_us"])}))
            return GatewayRecord(arrays["gateway_index"], arrays["flushes"], tables[0], tables[1], summary)
    except (OSError, ValueError, KeyError, EOFError, zipfile.BadZipFile, msgspec.DecodeError) as error:
        raise InvalidInputError(f"{path} is not a gateway record: {error}") from error
