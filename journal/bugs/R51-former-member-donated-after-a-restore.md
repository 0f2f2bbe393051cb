# R51: a former member merges the abandoned history into a restored cluster (open)

**Found by** an independent, model-run test of the administrator's tools, in 2 of 2 runs.

**Symptom.** A log node was added and drained after the backup, and started with its old directory beside the restored cluster.
A withdrawn crew report applied again, and 12 readings of a later sensor were served as those of another.

**Cause.** A member takes entries from any node with the cluster key. A restore keeps the key and the stream IDs.

**Fix.** None was attempted. One to try: give each restore an ID that new members inherit, and compare it in `OfferEntries`.
`restored-version.json` cannot serve as that ID, because a replaced disk lacks it, and a refused donor may hold an entry's only copy.

**Test.** `tests/known_bugs/test_former_members.py` shows only that the offer is accepted.

## R52: later members keep their quorum (open, no test)

Two members that were added after the backup ran through the restore, and acknowledged readings that the restored cluster never got.
`_synchronize` ignores the restored store's lower epoch.
