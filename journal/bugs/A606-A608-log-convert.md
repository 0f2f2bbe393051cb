# A606, A608: `log convert` named the wrong sensors, and omitted compacted segments

- **Found by:** an independent, model-run test of the administrator's tools.
- **How it showed:** After a restore, the abandoned history's readings got the IDs of the sensors that had their keys now (A606). Segments that the backup had as Parquet were left out without a word (A608).
- **Cause:** The command converted every `.seg` file below the directory with the active model.
- **Fix:** It reads the cluster's entry counts, and converts only entries below them, from raw and compacted files, each once. That matters more now that a restored cluster copies its history to the location again.
- **Rejected:** Following the snapshots, which an archive or a part of a backup lacks. Copying compacted files unchanged, since they can overlap others or extend into an abandoned history.
- **Test:** `check_selection` in `tests/compaction/test_lifecycle.py`.
- **Cost:** The command needs every shard of readings, and compacts a compacted file again. A reset cluster cannot convert its predecessor's files.
