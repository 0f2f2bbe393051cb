# K41: etcd's overload fed itself

**Found by** the trials of [automatic repair](../automatic-repair.md), and again by an independent, model-run test of the core.

**How it showed.** With a short CPU, etcd answered nobody for 20 s to 4 minutes.

**Cause.** An operation without an answer sent a further copy every 75 ms, up to 24, and opened a connection for each of the first eight to a member.

**Fix.** After three slow or failed operations in a row, each has only one request in flight to a member. One fast answer ends that.

**Rejected.** A growing delay between the copies. Requests are lost in an election, and a prompt copy is what ends that gap. A longer delay before the first copy would
slow every read, which needs two members.

**Result.** Three real members ran for 3 ms of every 50 ms, while 30 clients each tried two reads a second for 20 s. The runs alternated, on four cores of a busy machine.

| | Reads that succeeded | Failed | Median of the successful ones |
|---|---|---|---|
| Before | 30, 491, 510 | 270, 114, 120 | 0.86, 0.57, 0.67 s |
| After | 772, 927, 527 | 60, 30, 141 | 0.42, 0.37, 0.40 s |

The runs differ much, and the third pair shows no gain in throughput. Those runs counted each slow request, and the final code counts each operation.

**Remains.** A whole cluster was not measured. A starved etcd is still slow, and starting nodes still read it directly.

**Test.** `tests/metadata/test_overload.py`.

**Cost.** The first operation after a long outage of the store can take one timeout longer.
