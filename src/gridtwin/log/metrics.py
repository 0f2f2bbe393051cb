"""Prometheus metrics of a log node."""

import math

from prometheus_client import Counter, Gauge, Histogram

_LATENCY_BUCKETS_S = (0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.25, 1.0)

ACKNOWLEDGED_BYTES = Counter("gridtwin_log_acknowledged_bytes", "Payload appended here and synced twice", ["kind"])
ACKNOWLEDGEMENT_SECONDS = Histogram(
    "gridtwin_log_acknowledgement_seconds", "From append to the second fsync", ["kind"], buckets=_LATENCY_BUCKETS_S
)
WRITE_FAILURES = Counter("gridtwin_log_write_failures", "Segment writes that failed")
DATA_BYTES = Gauge("gridtwin_log_data_bytes", "Size of the local segments")
CAPACITY_BYTES = Gauge("gridtwin_log_capacity_bytes", "Size at which the disk counts as full")
DISK_STATE = Gauge("gridtwin_log_disk_state", "0 normal, 1 alarm, 2 to 4 refusing replay, readings, results, 5 full")
MISSING_ENTRIES = Gauge("gridtwin_log_missing_entries", "Entries that a peer has synced and this replica has not")
STORING_PEERS = Gauge("gridtwin_log_storing_peers", "Peers that are in contact and store entries; normally 2")
DAMAGED_SEGMENTS = Gauge("gridtwin_log_damaged_segments", "Segments that await repair")
SEGMENT_OPERATIONS = Counter("gridtwin_log_segment_operations", "Background work on segments", ["operation"])
SYNC_SECONDS = Gauge("gridtwin_log_sync_seconds", "The slowest live write in the latest 200 ms")
BUDGET_BYTES_PER_S = Gauge("gridtwin_log_background_budget_bytes_per_second", "For background reads and writes")
DAYS_UNTIL_FULL = Gauge("gridtwin_log_days_until_full", "Until readings are refused, at the last hour's rate; or +Inf")
ARCHIVE_FAILING = Gauge("gridtwin_log_archive_failing", "1 while segments cannot be moved to the archive")


def reset_replica_gauges() -> None:
    """Set the values of a node that holds no replica, on which no alert fires. Every role exports these gauges."""
    for gauge in (DATA_BYTES, CAPACITY_BYTES, DISK_STATE, MISSING_ENTRIES, DAMAGED_SEGMENTS, ARCHIVE_FAILING):
        gauge.set(0)
    DAYS_UNTIL_FULL.set(math.inf)


reset_replica_gauges()
