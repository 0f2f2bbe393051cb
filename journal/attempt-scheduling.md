# When attempts start, and how far their as-of time trails

## Problem

In `storm.toml`, a sample of median freshness spent 50 to 80 ms waiting for the next as-of time, and 120 to 200 ms in the lag. Two controllers made the tail:
an extra lag that was held for 3 to 24 s after late gateways (the whole lag reached 1,613 ms at p99), and a pacing for searches that was held for 4 s
and slowed 37 to 79 of 185 versions. Neither could be deleted: with a fixed lag, a disk stall gave an error ratio of 1.9.

Both held their value because the sequencer could not see the cause end. A frame shows that a gateway is late, but not how early the others are.

**Limit.** A step's neighbours flush up to 100 ms after it, and a flush takes a group commit, an fsync and a round trip to become visible. So no complete
frame exists before 100 ms plus the slowest acknowledgement, and the wait for an as-of time can be zero.
