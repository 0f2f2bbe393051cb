# Every machine holds the cluster key

- **Found by:** an earlier reading of the code.
- **How it shows:** Whoever reads `secrets/cluster.key` on any host can sign a credential for any person or gateway.
- **Cause:** Credentials are signed with an HMAC, so a node that verifies them can also create them.
- **Fix:** [A signed registry, and a certificate for each node](../signed-registry.md). An upgraded cluster's credentials remain computable from old copies of the key until they are replaced.
- **Test:** `tests/cluster/test_host_export.py`, `test_a_host_cannot_create_an_administrator`.
