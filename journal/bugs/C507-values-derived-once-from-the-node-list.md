# C507, R512, A507, K50: values were derived once from the list of nodes

**Found by** independent, model-run tests (C507, A507), a design review (R512) and reading (K50).

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| C507 | No version after the sequencers' hosts were replaced; `KeyError` on each older worker | A worker filled its table of addresses at its start | It follows the list |
| R512 | Beyond 40 workers, added ones could be suspected between two heartbeats | The suspicion timeout, the intervals of heartbeats, polls and clock samples, the standby shards and the node's own entry were set at the start | Each follows the list |
| A507 | On a host, `cluster status` reported 10 of 10 healthy nodes while an added host was dead | Commands read only the directory's list | `cluster status`, `restart` and `targets`, and the `log` and `metadata` commands first ask the running nodes for the registry |
| K50 | A worker with an empty disk and an export that lacked the present etcd members waited for good | Only log, API and etcd nodes asked other nodes for the registry | Every role does while the store does not answer |

**Tests.** `test_a_host_is_replaced_without_a_restart_of_another` now fails over to an added sequencer, and runs a command in a host's directory.
`test_the_suspicion_timeout_follows_the_heartbeat_interval_of_added_workers`. `test_a_worker_that_finds_no_store_asks_the_nodes_for_their_list`.

**On real processes,** every host was replaced in turn under load, each after a crash of another, with default settings. The clusters had four cores of a machine with a load average
near 100, often beside a second cluster. The age is the highest that `/v1/status` gave, in samples every 0.2 s.

| Hosts | Highest age in each replacement | Result |
|---|---|---|
| 3 | 0.58, 0.45, 9.6 s | The script's final query was invalid. The 9.6 s are unexplained; the logs were not kept. |
| 3 | 1.82, 0.91, at least 2.8 s | The third `remove-host` failed in a timeout of etcd, at about the time when another cluster started on the same cores |
| 3 | 0.80, 0.78, 0.52 s | 0 of 21,261 acknowledged batches missing, by one sensor of each gateway |
| 6 | 1.71, 0.77, 0.96, 0.81, 0.74, 0.60 s | 0 of 45,403 missing |

**Remains.** The hedge delays of the store's client keep the cluster size of the node's start; they affect only etcd's load. A removed host is not told why it is refused.

**Cost.** Those commands take up to 1 s longer while a machine is silent.
