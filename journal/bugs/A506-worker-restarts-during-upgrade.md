# A506: a worker's crash during an upgrade gave one version two contents

- **Found by:** an independent, model-run test of the upgrade from 0.4.0.
- **How it showed:** The supervisor restarted a worker from the new files. API nodes of the old release served its versions without the codes that they lacked, and with them after their own restart.
- **Cause:** Only `cluster restart` kept the order of the upgrade.
- **Fix:** A worker asks the API, history and what-if nodes for their releases before it starts, and waits while one has an earlier one (`cluster/upgrade_order.py`). The other workers keep its areas.
  `cluster status` names the nodes, and `cluster restart` restarts them first. The rule needs no list of the codes that a release adds.
- **Rejected:** A new format version in each release. It also stops a node that is cut off, but every old API node would then serve errors from the crash until its restart, also when other workers could have carried on.
  Waiting for nodes that do not answer: one dead API host would stop every worker's start.
- **Remains:** An old node that does not answer when the worker starts, and returns without a restart, can still misread versions.
  A stored what-if or past state keeps its bytes, but a request with another ID, as with its actions reversed, is computed again, and after an upgrade by another algorithm (K37).
- **Test:** The test marked A506 in `tests/cluster/test_mixed_releases.py`.
- **Cost:** If the only worker crashes between the installation and `cluster restart`, no version is published until that command. A worker's start takes at least 2 s while one of those nodes does not answer.
