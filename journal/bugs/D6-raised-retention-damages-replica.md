# Raising `retention_s` left segments that no repair cleared

- **Found by:** an independent, model-run test of retention and S3.
- **How it showed:** A replica with a longer retention time had rows for objects that its peers had deleted, and reported damage for good.
- **Cause:** A repair took a peer's deletion for a failed read.
- **Fix:** If no copy is left and a peer reports the whole segment as expired, the replica stores the same tombstone.
- **Test:** `test_a_replica_with_a_longer_retention_adopts_its_peers_deletions` in `tests/archive/test_retention.py`.
- **Cost:** None.
