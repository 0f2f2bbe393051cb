# V16: The outage of a backup gateway degraded the main gateway's values

**Found by** an independent, model-run test of the live estimate. A voltage was unknown for 3.8 s, and a flow then kept a
sigma of 3.8 MW beside a fresh meter of 0.4 MW.

**Cause.** A fused quantity, a bus and a breaker each belonged to one fixed gateway.

**Fix.** `estimation/measurements/backups.py` moves each to another of its gateways once that is over 0.25 s ahead.

**Test.** `tests/estimation/test_sparse_sensors.py`.

**Cost.** Not measured. It does no work in an area without backups.
