# The archive fell behind until the disk alarm

- **Found by:** the soak on separate machines.
- **How it showed:** Short of CPU, the disk budget starved archiving, and the disks were 75% full after 7 minutes.
- **Cause:** Archiving left the budget only at the alarm level.
- **Fix:** It leaves the budget at 60%, a tenth above the level at which segments move at once. An archive that is itself too slow still fills the
  disk. Overdue archiving also gets [a floor](../soak.md) that follows the write rate.
- **Test:** `test_a_starved_budget_does_not_hold_up_archiving_until_the_alarm` in `tests/archive/test_archive.py`.
- **Cost:** Live syncs can be slower while a disk is over 60% full. Not measured.
