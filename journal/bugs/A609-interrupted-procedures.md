# A609: interrupted and mistyped procedures

- **Found by:** an independent, model-run test of the administrator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After Ctrl-C, the repeated `model apply` gave a new gateway no credential (A609) | Only the difference between two models selected the gateways | Every run issues those that the active model has and the registry lacks | Marked A609 in `tests/centres/test_model_changes.py` |
| Hosts started on a failed restore once a whole export was copied over it | Only the missing cluster.toml stopped them | A marker in each node's directory until its data is durable | `tests/archive/test_histories.py` |
| An empty location, `s3:/bucket`, or one below `model/` was backed up to; `--archive ""` meant none; `metadata snapshot ""` ended with a traceback | No check | They are refused | The same |
| `shards add --hosts` took a known host in another case for a new one (by reading) | It compared the spelling | It uses the known spelling | `tests/rollout/test_shard_map.py` |
| A repeated `credentials confirm` distributed nothing (by reading) | It returned early | It distributes the confirmed registry | None |

- **Cost:** One file sync for each node in a restore.
