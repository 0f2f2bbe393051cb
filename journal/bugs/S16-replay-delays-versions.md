# S16: replay delays versions (partly fixed)

- **Found by:** the benchmark, and an independent, model-run test at the limits.
- **How it showed:** A replay beside the storm raised p99 freshness from 239 to 416 ms.
- **Cause:** Replay never went below 450,000 readings/s a node, and no node saw what it did to the workers. Waiting gateways ran every tick, and opened their replay connections in the second of the live ones.
- **Fix:** The rate follows the age of versions, and the client does neither. [The journal](../admission-control.md#the-age-of-versions) has the runs.
- **Tests:** `tests/ingest/test_version_ages.py` and `test_replay_ticks.py`. The later connection has no test of its own.
- **Cost:** Replay is slower where it delays versions, down to 80,000 readings/s a node. A large backlog starts up to 5 s later.
- **Remains:** p99 with replay is still 1.4 to 1.7 times that without, mostly through the reconnection itself. The opt-in expected failure stays.
