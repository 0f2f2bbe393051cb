# Y206, Y207, K25, R52, S31: why they are still open

No code was written for these. This is the reasoning; all were found by model-run tests or reviews of earlier releases.

**Y207, K25 and R52 have one form.** Take two runs in which a group of nodes is cut off from the metadata store, or from the partner. In the first, nothing else happens, and
[the fault model](../../docs/faults.md) has the group go on acknowledging readings. In the second, the administrator revokes a credential or restores the cluster on the other side. The
group receives the same messages in both, so it acts the same. A lease would bound the second run only by ending ingest in the first. The commands therefore name the nodes that have not confirmed.

**S31.** A credential computed from a copied `cluster.key` has the same bytes as the gateway's own. Only replacing it helps, and a replacement sent over the connection would reach the holder of the copy too.

**Y206 can be fixed for programs, and is not.** `tests/known_bugs/test_credentials.py` shows it.

| Option | Why it was not built |
|---|---|
| TLS on loopback by default | The console then needs the authority installed in the browser, also for a first trial |
| Public ports accept both TLS and plain connections, and new profiles choose TLS | The best candidate. It changes the ingest poller, and what every one-machine benchmark measures. Browsers and existing profiles stay exposed. |
| The supervisor holds the ports with `SO_REUSEPORT` while a node is down | It protects browsers too, but not while the whole cluster is stopped, when gateways keep connecting |
| The client checks the user that owns the listening socket | A profile does not name the cluster's user, and clients of 0.5.0 refuse an added field |
| A signed challenge over the plain connection | The other process can pose as a release that lacks it |
