# Q15: a worker that was cut off from one shard got its areas back

**Found by** an independent, model-run test of the core. `link_faults` had no complete version for 1.4 s and 4.0 s.

**Cause.** Two gaps in the fix of N3.

- The link check of a returning worker required only other workers. In a rerun, the worker got its areas back after its quarantine, and they were
  unknown for 1.5 s.
- Results reveal a failed link only if another worker has an area on the same shard. In the simulation, the areas of a shard's only worker stayed
  unknown for the whole fault. This would explain the 4.0 s, but the node logs of that run were not kept.

**First fix, since deleted.** The sequencer asks two other workers which shards they reach (`ProbeShards`), and then the suspect. One that misses such a shard fails its
link check, or is quarantined if its results lack frames. A shard that nobody reaches counts against nobody.

It left a gap: if the frames timed out before the attempt did, the first detection took over 1 s. Two reruns on a loaded machine had 1.1 and 1.3 s, and the simulation 1.8 s.
A prototype that probed at the first `FramesDelayed` passed the simulation, but could quarantine busy workers. Any verdict has that problem: it must be fast, and must not blame a slow worker.

**Fix.** There is no verdict. A worker whose request has had no answer for 0.15 s pings the shard's replicas, and if none answers in 0.1 s it sends the request through another worker
(`pipeline/relay.py`). It goes on doing so until a ping succeeds. No area moves, and the sequencer's probes, the results' lists of shards and the cut-off quarantine are gone.

- Relaying after a fixed delay, without the ping, would give an overloaded shard one more copy of every request.
- The ping uses the connections of the frames, because each TCP connection leaves its backoff at another time.
- Summaries for crew reports are relayed too. Otherwise the worker would withhold its reports for the whole fault, where moving its areas had restored them.

**Test.** `test_a_worker_that_is_cut_off_from_a_shard_keeps_its_areas_and_frames` allows 0.35 s beyond one solve without a complete version; the earlier tests allowed 1.0 and 2.5 s.

**Remains.** A worker that reaches only a replica that declines has no frames. That takes two faults.
