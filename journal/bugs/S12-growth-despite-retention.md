# The log grew despite retention

- **Found by:** the soak on separate machines, and an earlier reading of the storage code.
- **How it showed:** Segments outlived `retention_s`. Each of the 1,024 buckets of answers, each sealed run and each model could keep one.
- **Cause:** A blob that the cluster needs kept its whole segment.
- **Fix:** A replica replaces such a local segment with its pinned entries and tombstones, in the way of an [accepted loss](S26-accepted-loss-takes-intact-data.md).
  It takes a pinned entry from a peer if its own record is damaged, and reads the new files back first.
- **Fix for the archive:** The replicas share an object, and one that deleted it would take the others' only complete copy. Each already keeps the pinned
  blobs in `live-blobs/`, so a replica asks every member whether it can read them from its own disk, deletes the object, and then splits its segment in the same way.
  The pieces are archived again. A member that finds the object gone adopts its peers' split. [The options](../life-cycle.md#what-outlives-retention).
- **Found on the way:** A replica searched for the newest tagged blobs once for each pass of expiry. A segment that it copied during the pass, as an empty replica does, had no pins, and its
  shared object could be deleted with the newest copy of a bucket in it. A pass now covers only the entries that its search has seen.
- **Not fixed:** Each start adds up to four streams that never retire. Each costs a row of the catalog, and 12 bytes in every later checkpoint, and
  a stored cut can name any of them.
- **Tests:** From `test_a_pinned_blob_keeps_no_other_entry_of_its_local_segment` on in `tests/archive/test_retention.py`.
- **Cost:** Two more rows of the catalog, and two small objects, for each pinned blob.
