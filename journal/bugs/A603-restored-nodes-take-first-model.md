# A603: restored log nodes acknowledged readings under the cluster's first model

- **Found by:** an independent, model-run test of the administrator's tools.
- **How it showed:** After `shards move` and a restore, the former shard acknowledged the gateways' spools for the moved areas, and no query returned them.
- **Cause:** Log nodes start before a sequencer has filled the metadata store. A node with neither a head nor a saved model takes the cluster's first model, and its peers agreed.
- **Fix:** A restore saves the snapshot's model in each node's directory, as a node that had run would have it.
- **Rejected:** Making the nodes of a restored cluster wait for a head. If the seed were lost too, `metadata restore` would need API nodes that never start.
- **Test:** The test marked A603 in `tests/archive/test_backup.py`. The original case then lacked 0 of 21,003 acknowledged readings, with the sequencer paused for 25 s.
- **Cost:** One small file for each node.
