# The log grew despite retention

- **Found by:** the soak on separate machines, and an earlier reading of the storage code.
- **How it showed:** Segments outlived `retention_s`. Each of the 1,024 buckets of answers, each sealed run and each model could keep one.
- **Cause:** A blob that the cluster needs kept its whole segment.
- **Fix:** A replica replaces such a local segment with its pinned entries and tombstones, in the way of an [accepted loss](S26-accepted-loss-takes-intact-data.md).
  It takes a pinned entry from a peer if its own record is damaged, and reads the new files back first.
- **Not fixed:** An archived segment stays whole. The replicas share its object, and one that deleted it would take the others' only complete copy; that needs an
  agreement among them. Each start also adds up to four streams that never retire. Each costs a row of the catalog, and 12 bytes in every later checkpoint, and
  a stored cut can name any of them.
- **Test:** `test_a_pinned_blob_keeps_no_other_entry_of_its_local_segment` in `tests/archive/test_retention.py`.
- **Cost:** Two more rows of the catalog for each pinned blob. The soak was not repeated.
