# A502, R509: copying overrides between centres

- **Found by:** an independent, model-run test of the administrator's tools (A502), and a model-run design review (R509).
- **How it showed:** A crew report that a model change had ended came back from the partner, onto the line that had taken its row number (A502). One unavailable shard at either centre stopped the copying of all overrides (R509).
- **Cause:** A copied record named its sensor by ID, kind, element ID and side, but a sensor is also another one if its gateway or its element's buses change. A pull gathered every shard and every append, and ended at the first failure.
- **Fix:** A record has a hash of the gateway, the buses and the number of parallel circuits; one that differs is not stored, and the centre warns until the models are equal.
  A reply has the buckets of the shards that answer within 1.5 s, and names the problem. A failed append holds back only the older records of its target. Neither grants a lease.
  A partner of 0.5.0 would take a partial reply for a whole one, so it gets an error as before.
- **Rejected:** The gateways' sensor definitions. They tell parallel circuits apart by the impedance at the time of their creation, which differs at a centre that has skipped a model, so equal models could disagree for good.
  Logging a withdrawal at each change: in the new model it would name the new line.
- **Remains:** Records from a partner of 0.5.0 have no hash, and are stored as before.
- **Test:** The tests marked A502 and R509 in `tests/centres/test_override_log.py`.
- **Cost:** One integer for each record, and one pass over the branches for each bucket that is sent. A shard that needs over 1.5 s now causes the warning; before, the limit was the link's 2.5 s.
