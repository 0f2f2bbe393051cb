# A restored cluster refused a gateway whose sensors changed after the backup

- **Found by:** an independent, model-run test of the administrator's tools.
- **How it showed:** The gateway delivered nothing, not even for its unchanged sensors, until the lost model changes had been repeated so exactly that its table
  came out the same.
- **Cause:** A log node knew only the hash of the gateway's table, and could not tell a later table from a foreign one.
- **Fix:** The node sends its table to a gateway that offers to translate, and shares a sensor ID with it. `GatewayClient` keeps its own wire indices, translates them
  when it sends, and holds the readings of unknown sensors in its spool until a model has them. It then opens a sequence gap, because its claims so far omit
  those readings and could confirm a breaker position whose successor is still being replayed.
- **Rejected:** Adopting the cluster's table: the log node would reject the added sensors' readings, or store them as other sensors after a different change.
- **Test:** `tests/archive/test_restored_gateways.py` and `tests/ingest/test_restored_tables.py`.
- **Cost:** While the tables differ, the client copies each batch twice. A client of 0.3.0, and a gateway that was added after the backup, are still refused until
  the change is repeated. With `flush_interval_s=None`, the application encodes wire indices, so added sensors need the original order.
- **A limit since 0.5.0:** The restored model has no area, shard or sensors for a later gateway, so the cluster could only acknowledge readings that it cannot store under any meaning.
  The gateway spools instead. `test_a_gateway_that_was_added_after_the_backup_is_refused_until_the_change_is_repeated` asserts that.
