# Sequencing and committing versions

## Problem

A version spans up to 300 workers, must have one content forever, and must resume within 1 s when any one node is
killed, paused or cut off. A lease-based leader cannot do that: etcd's shortest lease is 1 to 2 s, and NATS JetStream
failed over in 4.2 to 6.5 s in the prototypes.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What makes a commit safe | One compare-and-swap on the head (3 to 5 ms on three etcd members in the prototype); a takeover is a write to the same key | Leases: a paused leader still believes in its lease |
| When a standby takes over | No heartbeat and no commit for 0.3 s | "The head stopped moving": a paused worker stops it too, and workers then discard two sequencers' attempts in turn. "No heartbeat" alone: two sequencers that cannot reach each other alternate forever |
| Where manifests live | The newest is the head's value; it is copied to the log while the next attempt runs | Log first, then the head: one more synced write on the critical path. All in etcd: 10 kB per version fills the 2 GiB quota in four hours |
| Finding version K | Each manifest points to K - 1 and to that number with its low bits cleared: at most log2(K) reads | An index in etcd grows without bound |
| Which worker to blame for a late attempt | The end of the chain of waits that heartbeats report | Every unfinished worker: one slow leaf implicates all of its ancestors, and then everyone |
| Worker heartbeats | From a thread, each awaiting its reply | From the event loop: a cold start computes for longer than the suspicion timeout |
| Placement after a failure | Only the lost worker's areas move, half to each neighbour | A new balanced partition moves nearly every area and loses every warm start |
| Delta base | A keyframe every 64 attempts | The previous version: a client could not skip one, and a historical read would decode a chain |

## What the simulation found

`tests/versions/simulation.py` runs the real sequencer and worker on virtual time. Its first 1,420 schedules exposed
four faults in the first implementation.

1. **Cuts were stored in the parts**, to keep the head small. A worker that took over an area and could not read the
   part in time started from an empty cut, and a version contained fewer entries than its predecessor (offset 2 after
   12). All 10 groups of 100 overlapping-fault schedules had a failure. Cuts are now in the manifest.
2. **A deposed leader never noticed.** Workers refused its attempts, so it never reached the compare-and-swap that
   would have told it; it started 1,800 generations in 6.6 s. It now reads the head after each failed generation.
3. **A new leader allowed 30 s for its first attempt**, having no measured duration. One lost boundary message then
   stopped versions for that long. It now starts at 1.2 s and doubles after each timeout.
4. **A leader that could send but not receive kept its standby waiting** for a gap of 1.02 s. It now stops its
   heartbeats after 0.2 s without one from any worker.

After these changes the longest gap in the 420 single-fault schedules is below 1 s.
