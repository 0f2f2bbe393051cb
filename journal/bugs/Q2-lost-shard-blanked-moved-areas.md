# Q2: a worker's failure during a shard outage blanked areas of intact shards

**Found by** an independent, model-run test of the core. The fix of [V2](V2-failover-forgets-verdicts.md) caused it.

**Cause.** A moved area waits for its checkpoint. That is in the worker's last part, which, like its keyframe, was only on the lost shard.

**Fix.** Workers send each part to the API nodes anyway, so an adopting worker now asks those if the log does not answer within
100 ms. It gets the same bytes, so no value becomes more certain. A cold start after a timeout was rejected, because it forgets doubts.
So was adoption without the keyframe, because the rejected sensors are in the state.

**Test.** `test_a_worker_fails_over_while_the_result_shard_is_down`.

**Cost.** None while the log answers.

**Remains.** If no API node has the part and its keyframe, as when all have restarted too, the areas wait for the shard:
`test_areas_whose_checkpoints_no_running_node_has_are_stale_until_their_shard_returns`. That needs five failures at once, and is a limit in the manual.
No running process then has the checkpoint, so only a further copy could help. One on each
neighbouring worker would add two transfers of every part; it was not built.
