# The audit log and the index of answers grow for ever

- **Found by:** an earlier reading of the code.
- **How it shows:** Neither is deleted, with or without `retention_s`.
- **Cause:** Both are promised. The audit log is kept, and an expired answer gets status 410 and is never computed anew, which needs its key.
- **Not fixed:** Deleting either would break its promise, and no deletion was tried. With an archive, full audit files leave the API nodes. The larger part of the
  growth, the whole segment that each piece of the index kept, is gone for local segments ([S12](S12-growth-despite-retention.md)).
- **Test:** `tests/known_bugs/test_storage_limits.py`, expected to fail, for the segments that the index keeps.
- **Cost:** None.
