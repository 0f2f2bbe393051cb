# An archive outage stopped alarms and what-ifs

- **Found by:** an independent, model-run test of backups, the archive and compaction.
- **How it showed:** A restarted API node listed and raised no alarms (B9), and a what-if failed if its bucket of answers had an archived run (B15).
- **Cause:** The blobs that the cluster needs to run were archived like any other, and the search for the newest alarm backup read old ones.
- **Fix:** Each replica copies its live blobs to `live-blobs/` before it archives their segment, and copies missing ones back from the archive. While
  they cannot be listed, no segment of blobs moves, unless the disk is 75% full. The search reads only the index.
- **Rejected:** Keeping their whole segments local: thousands of runs would each hold 64 MiB.
- **Test:** `test_alarms_and_new_answers_need_no_archive` and the two tests after it in `tests/archive/test_live_blobs.py`.
- **Cost:** Each log node with an archive lists the live blobs every minute, and before it archives newer blobs. Not measured.
