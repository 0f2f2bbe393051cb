# A moved gateway lost its overrides and revisions

- **Found by:** an earlier reading of the code for model changes, and reproduced by an independent, model-run test of durability.
- **How it showed:** A change that moved a gateway to another area ended the overrides on its sensors. After it had replayed 32,060 readings, 0 of its 31 voltages
  were observed in the past state before the move.
- **Cause:** A moved gateway has new keys and can have another shard. Its overrides had the old keys, and its replay the new ones.
- **Fix:** Behind the fence on writes, `model apply` copies the overrides to the new shard. A log node stores a moved gateway's batch from before the active model
  under its earlier keys too, on their shards, before it acknowledges it.
- **Rejected:** Copies with the new keys. After an abandoned change, the next one can give those keys to other sensors. A copy therefore has the old key and the new
  area, and each attempt withdraws the copies whose originals have ended since.
- **Also found:** On a loaded machine, the command failed with "is not in the model" although it had activated the model: it renewed its fence just after the
  activation. It now checks for the activation first.
- **Not fixed:** A contradiction of a crew report that is logged after the last copy, up to about 2 s before the activation, is not copied. The new shard finds it
  again only from the readings that it gets.
- **Test:** `tests/rollout/test_moved_gateways.py`.
- **Cost:** Such a replay is stored once for each key, counts once, and waits while an earlier shard is down. All log nodes must have this release before a move.
