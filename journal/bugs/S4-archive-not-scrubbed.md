# The archive was never scrubbed

- **Found by:** an earlier reading of the storage code.
- **How it showed:** Damage stayed unnoticed until a read, and a mirror's damage until the archive's copy failed too.
- **Cause:** Only local files were scrubbed.
- **Fix:** Each replica reads every copy of its archived segments at 16 MB/s, with a pause of 24 times `scrub_interval_s` between passes, and repairs
  what it can. API nodes do the same for the archived audit files.
- **Test:** `test_scrubbing_repairs_an_object_that_nobody_reads` and `test_scrubbing_repairs_an_audit_file_that_nobody_reads` in `tests/archive/test_verified_copies.py`.
- **Cost:** Up to 16 MB/s of reads from the archive for each log node, which a provider may charge for.
