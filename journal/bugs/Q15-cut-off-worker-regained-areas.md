# Q15: a worker that was cut off from one shard got its areas back

**Found by** an independent, model-run test of the core. `link_faults` had no complete version for 1.4 s and 4.0 s.

**Cause.** Two gaps in the fix of N3.

- The link check of a returning worker required only other workers. In a rerun, the worker got its areas back after its quarantine, and they were
  unknown for 1.5 s.
- Results reveal a failed link only if another worker has an area on the same shard. In the simulation, the areas of a shard's only worker stayed
  unknown for the whole fault. This would explain the 4.0 s, but the node logs of that run were not kept.

**Fix.** The sequencer asks two other workers which shards they reach (`ProbeShards`), and then the suspect. One that misses such a shard fails its
link check, or is quarantined if its results lack frames. A shard that nobody reaches counts against nobody.

**Test.** `test_a_worker_gets_no_areas_until_it_reaches_the_shard_again` and `test_areas_leave_a_cut_off_worker_that_alone_uses_their_shard`.

**Cost.** One new message, sent only during faults. Workers of earlier releases do not answer it, and are treated as before.

**Remains.** If the frames time out before the attempt does, the first detection takes over 1 s: two reruns on a loaded machine had gaps of
1.1 and 1.3 s (`tests/known_bugs/test_shard_links.py`). A prototype probed at the first `FramesDelayed`, and failed the attempt of a worker that
was cut off. It passed that test, whose gap is 1.8 s without it. It is not included: it could quarantine busy workers, and still needs a run on a loaded cluster.
A failed link check excludes only a minority of the workers, so one of two is still tried after each quarantine.

A design without a verdict, not yet built: a worker hedges its frame request through a neighbouring worker. Only the cut-off link is then avoided, and no busy worker can be blamed.
