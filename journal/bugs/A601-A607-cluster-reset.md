# A601, A607: `cluster reset`

- **Found by:** an independent, model-run test of the administrator's tools.
- **How it showed:** After a reset, a gateway without table hashes had its readings stored for another sensor (A601). A reset succeeded while the hosts were paused, which locked that directory out of the running cluster (A607).
- **Cause:** The ingest server checks such a gateway only in an incarnation whose ID has an origin, and a reset drew the ID of a new cluster. The command took a log node that did not answer for a stopped one.
- **Fix:** A reset's ID has an origin. Every log node's port must refuse the connection, unless the administrator passes `--hosts-are-lost`.
- **Remains:** A cluster that 0.5.0 has reset keeps its ID, and so lacks the check.
- **Test:** The tests marked A601 and A607 in `tests/cluster/test_incarnations.py`.
- **Cost:** A reset whose hosts are switched off, or behind a firewall that drops packets, needs the option.
