# C771: a worker that restarted during the upgrade from 0.5.0 failed the other workers' attempts

- **Found by:** an independent, model-run test of the rolling upgrade under load.
- **How it showed:** A worker crashed after the installation. Once the API, history and what-if nodes were upgraded, it joined the old workers, and every common attempt ended with
  `ValueError: buffer size must be a multiple of element size`. The sequencer quarantined whichever worker answered first, often an old one, and moved areas every few seconds until the workers'
  restart. With four workers and 30 buses, 7 attempts failed in 25 s, the longest gap was 0.6 s, and `cluster status` showed every node as healthy. No version that was read again differed.
- **Cause:** The fix of W505 added five bytes to `COMPONENT_DTYPE`, which workers exchange, on the assumption that they were padding. There was one such byte, so the record grew from 72 to 80 bytes.
- **Fix:** While a sequencer, API, history or what-if node has an earlier release, a starting worker also waits for the other workers (`wait_for_upgrade`). `cluster status` names them, and `cluster restart` restarts all together.
- **Rejected:** Packing the fields into the one byte. Each worker resolves the islands itself, and the releases do so by other rules, so they could disagree without an error.
  Asking all workers at every start, because the requests grow with the square of their number.
- **Cost:** Workers cannot be upgraded one at a time. A worker's start waits up to 2 s for a sequencer that does not answer, beside its imports.
- **Remains:** If all of those nodes are upgraded before the workers, or an old worker does not answer for 30 s and then returns, attempts still fail until `cluster restart`.
- **Test:** The test marked C771 in `tests/cluster/test_mixed_releases.py`. On the cluster above, no attempt failed in 25 s.
