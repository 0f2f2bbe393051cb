"""Prometheus metrics of the gateway port."""

from prometheus_client import Counter, Gauge, Histogram

ACKNOWLEDGED_READINGS = Counter("gridtwin_ingest_acknowledged_readings", "Readings synced on two nodes", ["kind"])
REFUSED_BATCHES = Counter("gridtwin_ingest_refused_batches", "Batches answered with a retry delay", ["cause"])
REJECTED_BATCHES = Counter("gridtwin_ingest_rejected_batches", "Batches that were invalid as a whole")
REJECTED_READINGS = Counter("gridtwin_ingest_rejected_readings", "Invalid readings in otherwise valid batches")
CONNECTIONS = Gauge("gridtwin_ingest_connections", "Open gateway connections")
IS_CLOCK_DISPUTED = Gauge("gridtwin_ingest_clock_disputed", "1 while most gateways contradict the cluster clock")
BACKLOG_READINGS = Gauge("gridtwin_ingest_backlog_readings", "Readings for which gateways have requested credit")
REPLAY_RATE_LIMIT = Gauge("gridtwin_ingest_replay_limit_readings_per_second", "The rate at which credit is granted")
COMMIT_SECONDS = Histogram(
    "gridtwin_ingest_commit_seconds",
    "From the scheduled time of a live group commit to its acknowledgement",
    buckets=(0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1.0),
)
ACTIVE_GATEWAYS = Gauge("gridtwin_ingest_active_gateways", "Gateways with a live batch in the last 0.25 s")
PORT_LOAD = Gauge("gridtwin_ingest_load", "The fraction of time for which the node's event loop is busy")
MOVES = Counter("gridtwin_ingest_moves", "Requests to gateways to use another replica")
MOVING_AREAS = Gauge("gridtwin_ingest_moving_areas", "Areas that two shards store, because their move is unfinished")
