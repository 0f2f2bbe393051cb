# J51: numpy times break the spool

**Found by** an independent, model-run test of the clients.

**Symptom.** A gateway's `base_time_us` or `clock` is a NumPy integer. Spool writes fail, so a restart in an outage loses unacknowledged readings.

**Cause.** `_write_content` raises TypeError, and `_spool_items` requeues only after OSError.

**Open.** It has no fix and no test.
