# C506, C502, C504, R504: a reconfiguration made things worse

**Found by** an independent, model-run test of the core, and a design review (R504).

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| C506 | A drain beside a hung disk, or a cut link between the other two, stopped the shard: 0 batches in 30 s | The leaving member only counted peers that said they store | Each status says whether writes finish, and with which peers the sender replicates. A drain needs both others to name each other, and to be caught up. That is checked at every tick, and an attempt ends after 10 s. |
| C502 | A spare with a read-only disk, or without outgoing connections, was added 7 to 15 times beside healthy ones | Any spare that answered was taken, and no failure was remembered | A spare first writes its disk, and reaches the store and the members. One that still fails to join is recorded in the membership, and is the last choice. etcd does the same. |
| C504 | A replica on a full file system was neither drained nor replaced | Its failed write of the request ended each round, and only silence made a member a suspect | The request applies without that write. A member that has not stored for `replace_after_s` is replaced like a silent one. |
| R504 | `add-host` stopped a cluster with one etcd member | The client counted an idle spare as a second member | A group of one gets no spare, and its clients list none |
| A lead | With a short CPU, running etcd members were removed, and none added for minutes | A member that took over 1 s counted as absent, and any absence deferred an addition | A probe has 3 s. Nobody is removed while a majority seems absent, and a group of two gets its third at once. |

An idle hung disk looks healthy. A leaving member therefore appends one entry first, and is drained only once both peers have synced it.

**The simulation** (`tests/log/reconfiguration_simulation.py`) runs the real rules on six hosts in three domains, with lasting crashes, lost domains, hung and full disks, one-way links,
drains and spares that fail after their check. It asserts two domains for each committed entry, a commit whenever two members could, and three domains at the end.
It found one flaw of the first fix, in 1 of 400 seeds: a link between the survivors failed just before the drain, and the member was removed before they had noticed.
A removal now needs a round trip between them that began after the member was drained. 1,200 seeds then passed.

**Rejected.** Adding the spare before the removal. Four members would need another quorum rule, and another proof of completeness.

**Remains.** The shard has two members between the two epochs, so a spare that fails after its check leaves it so for `replace_after_s`.

**Tests.** `tests/log/test_reconfiguration.py`, `tests/log/test_simulation.py`, and `test_the_next_change` and `test_a_store_with_one_member_waits_for_no_spare` in `tests/metadata/test_replacement.py`.

**Cost.** Three more fields in each status. Each member makes its spares sync a file three times in `replace_after_s`. A drain waits until both peers run this release.
