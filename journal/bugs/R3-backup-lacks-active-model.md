# After an accepted loss, a backup silently lacked the active model

- **Found by:** an independent, model-run test of the operator's tools.
- **How it showed:** The cluster ran on the nodes' copies of a model that the log had lost. `backup --verify` and `restore` exited with 0, and the restored cluster
  never published.
- **Cause:** A backup read the model only from the log, and ignored its loss. So did a node or a command on a machine without a copy.
- **Fix:** All three then read the model from a running node, and verify its hash. If no node has it, the backup fails.
- **Test:** `tests/archive/test_lost_model.py`.
- **Cost:** A query that needs a lost, earlier model waits up to 2 s for a silent node before it gets status 410.
