# S34, K21, R52, A605, S26, C602: what a fix would take

No code was written for these. The first two have no fix.

**S34.** When a reading is acknowledged, its copies are on the disks that the cluster has. With one disk, the loss of that disk leaves only what others hold. A gateway could keep each reading until a
backup has it, but backups are optional, so its spool would have no bound; overrides and alarm commands have no such holder at all. The only other way is to acknowledge nothing on one machine.

**K21.** A device discards an event when it is acknowledged. If no disk has the event then, a power loss at that instant leaves no copy. `sync_events = false` means exactly that the acknowledgement
does not wait for a disk, and waiting for the cluster instead waits for two. So the setting cannot be made safe, only removed. Events are synced by default. The setting stays for links whose disk is too slow for
their events, where the device's overflow would lose more.

**R52.** The earlier log nodes [cannot tell the restore from a partition](Y206-Y207-K25-R52-not-fixed.md), so they must go on acknowledging. That does not make a fix impossible: a node that has not heard
its store could mark its acknowledgements as provisional, and a gateway could keep those readings spooled until a node with a store confirms them. That changes the wire protocol, and a long outage of the store would fill spools.

**A605.** The intact centre may keep a report only if it had every lost entry. Its `copied_until_us` cannot show that, because the first pull after the loss moves it over the gap. The withdrawal would have to carry the times
of the lost overrides, which a tombstone often has. The partner could then check that it has each, and write a record that reinstates the report at both centres. `tests/known_bugs/test_accepted_loss.py` shows the bug.

**S26.** A row group holds a few gateways for much of the segment's time, and an entry holds many gateways for an instant. So a damaged group touches nearly every entry, and a tombstone stands for whole entries.
Salvaging the other groups helps no query until a tombstone can name gateways.

**C602.** Letting `model apply` wait until the returning sensor's reports have expired does not suffice: a gateway that was offline learns of the first change at any later time.
The table of latest values needs a time, for each returning sensor, before which its reports are not confirmed.
