# Every machine holds the cluster key

- **Found by:** an earlier reading of the code.
- **How it shows:** Whoever reads `secrets/cluster.key` on any host can sign a credential for any person or gateway.
- **Cause:** Credentials are signed with an HMAC, so a node that verifies them can also create them.
- **Not fixed:** I looked for a host that could do with the derived node token alone, and there is none: every node verifies credentials on its monitoring port.
  The node token would also let its reader append overrides and read the log through the nodes' own requests, because all nodes have the same privileges. A fix
  needs signatures with a public key, which replaces every credential, and privileges for each role. Certificates still cannot be rotated.
- **What a host does not get:** `ca.key`, the other hosts' certificates and `clients/`, from `cluster export-host` and from `restore --host`.
- **Test:** `tests/cluster/test_host_export.py`, for what is withheld.
- **Cost:** None.
