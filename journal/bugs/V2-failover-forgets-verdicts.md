# V2: A failover forgot verdicts

**Found by** an independent, model-run test of the live estimate. After a worker's restart, a doubted breaker was `closed,
observed`, its dead bus live, and a reversed sensor `observed`.

**Cause.** Doubts, steps and frozen gateways come from the order of events, and existed only in the worker's memory.

**Fix.** Each version stores a sparse checkpoint for each area (`estimation/checkpoints.py`), by permanent keys. Adoption
resets the area and loads it; so do model changes and past states. The last state stands for the previous readings, so a step
during the move shows. While a part is unreadable, its areas are unknown and their new parts refer to it; if it is lost for
good, they start cold.

**Failed attempts.**

- Without the positions that the last search had left open, a frozen gateway's statuses were `observed` for one version.

**Test.** `tests/estimation/test_checkpoints.py` and `test_an_area_waits_for_its_checkpoint_without_stopping_the_versions`.

**Cost.** `PartArea` has an optional last field. An area is unknown for as long as the shard of its last part is down. Encoding takes 23 µs for an area of 125 buses without faults, whose checkpoint has 34 bytes.
