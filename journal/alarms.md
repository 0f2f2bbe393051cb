# Alarms

## Problem

The console derived its "alarms" from the displayed version. An overload of 11 s left no trace, nothing was new or acknowledged, and two
operators could not tell what the other had seen. The list has to be one for everybody, durable, and computed without delaying a version.

## Where to evaluate

Only the last option was built. The others were rejected by argument, not by measurement.

| Option | Why not |
|---|---|
| In the workers or the sequencer | On the freshness path. Workers also see only their own areas, and causes cross areas. |
| In the history or what-if nodes | They run at the lowest priority and get 3% of a saturated core, which is when alarms matter. A past state blocks their loop for 0.8 s, and a cluster may have none. |
| A new role | A configuration of 0.2.0 has no such node, so an upgraded cluster would silently lack alarms. |
| On every API node, independently | The nodes sample different versions, so their lists would differ in times and members. |
| On one API node, in a render process of its own (chosen) | The workers already push every part to the API nodes, and every cluster has one. |

There is no election. An evaluation commits only if the head still has the progress from which it started, so a paused evaluator cannot overwrite its
successor, and a node simply starts when nobody has progressed for 2 s. A claim before the first evaluation would flap: a child process needs
seconds to start on a busy machine, which is longer than any useful takeover timeout.

Versions are stored, so a successor samples those that were missed. An overload during a failover still gets its start and end.

## How to store

| Option | Cost at 5,000 alarms |
|---|---|
| The whole list in the metadata store | About 2.5 MB, over the limit of a value |
| The whole list as a blob per change | Two rewrites a second, for ever |
| A blob of changed alarms per commit, and a checkpoint every 64 (chosen) | Proportional to the changes. The same changes answer `after=REVISION`. |

The child reports conditions, not alarms, and the table merges them. A condition therefore commutes with an acknowledgement that wins the
swap, and the loser only plans again.

A page of history is written to the answer store from committed state, before the commit that drops it from the table. Every node would
write the same page, so the store's write-once rule cannot pick a wrong one.

The first design lost the open alarms and their acknowledgements with the metadata store, which on one machine is one disk. The head is now also appended
to a numbered series in the answer store, which a restore recovers. Doing so for every commit would add two permanent index entries a second, so only
commands wait for it: conditions can be derived again from the stored versions.

## Decisions about behaviour

- An acknowledgement names the revision that its author saw. Otherwise a click, or a request that is repeated on another node, could acknowledge an
  escalation that nobody has read.
- A recurrence is a new record that replaces the unacknowledged one. Reusing the record would have lost the first start and end.
- A shelf belongs to the element, since a shelf on one occurrence does nothing for an alarm that keeps returning. It does not cover a rise in priority.
- A short unknown does not restart the on-delay. After switching, a value can be unknown in every other version, and would never have alarmed.
- Grouping by area and time was dropped on paper: at two operations a second in 300 areas, an alarm has an unrelated operation in its own or
  an adjacent area within 10 s about 40% of the time. Distance in branches is used instead. The delays, deadbands and the distance of 5 are
  conventional values, and are not fitted to anything.

A new cluster starts with one group of silent gateways, because it publishes versions before they connect. That is true, and was left.

## Results

`experiments/measure_console_storm.py scenarios/storm.toml`, three runs on an otherwise idle machine of 32 cores that also ran the gateways and a headless
Chromium with its software rasterizer. Lowered ratings kept 5,480 to 5,620 alarms active, in about 330 groups, and 89 more clients polled the list. The storm's
other subscribers, what-ifs and history queries did not run, and the effect on freshness was not measured.

| Measure | p50 | p95 | Maximum |
|---|---|---|---|
| Age of the list | 0.8 s | 1.1 to 1.3 s | 1.6 to 2.7 s |
| A poll | 16 to 23 ms | 35 to 92 ms | 0.2 to 1.1 s |
| From a click on Ack to its confirmation on the screen | 169 to 219 ms | 225 to 777 ms | 0.2 to 1.1 s |
| Changing the tab, opening a list or selecting, to the next frame | 17 to 43 ms | 28 to 73 ms | 80 ms |
| A search | 14 to 21 ms | 120 to 161 ms | 180 to 229 ms |
| Showing a version on the main thread, 4.4 to 5.7 times a second | 4.3 to 5.0 ms | 8 to 11 ms | 15 ms |
| Age of the picture | 0.5 to 0.6 s | 1.1 to 1.3 s | 1.4 to 2.1 s |

No sample showed the picture or the list as stale. Evaluation took 0.13 to 0.14 cores. On the same kind of machine at a load average of 63, the list was up to 9.7 s
old and the picture 7.8 s, and the console said so.
