# The audit log and the index of answers grow for ever

- **Found by:** an earlier reading of the code.
- **How it shows:** Neither is deleted, with or without `retention_s`.
- **Cause:** Both are promised. The audit log is kept, and an expired answer gets status 410 and is never computed anew, which needs its key.
- **Fix:** The larger part of the growth, the whole segment that each piece of the index kept, is gone ([S12](S12-growth-despite-retention.md)). For the rest, an administrator
  can give up either promise, with `audit_retention_s` and `forgets_expired_answers`. [The design](../life-cycle.md#what-outlives-retention).
- **Tests:** `tests/archive/test_audit_retention.py`, and those of pruning in `tests/versions/test_answers.py`.
- **Cost:** None by default.
