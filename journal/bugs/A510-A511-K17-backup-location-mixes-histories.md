# A510, A511, K17, A504: a backup location mixed histories

- **Found by:** independent, model-run tests of the administrator's tools.
- **How it showed:** A cluster was restored from one location and went on backing up to another. The restore of that backup had a crew report of the abandoned
  history (A510), or lacked readings that the cluster served (A511); `--verify` passed. A trial's backup became the default of a restore (K17). A backup that
  overlapped `shards add` ended its restore with a KeyError (A504).
- **Cause:** A location had one chain of snapshots, whose entry counts every incarnation trusted. A restore installed whole segments, also beyond the snapshot's counts.
  The snapshot had the present cluster.toml, not the one whose shards the run had copied.
- **Fix:** Each snapshot names its incarnation and its parent, and an incarnation continues only its own chain (`backup/histories.py`). A chain of 0.5.0 is continued if all
  its configurations have this incarnation. A restore truncates a segment at the snapshot's count, which also repairs A510 in existing backups. A run opens the location before it reads
  the counts, so a concurrent run makes it fail. The snapshot has the list of nodes that the run has used. `--verify` walks the chain as a restore does.
  A restore needs `--snapshot` if another incarnation has data from after the newest one's start, which the registry records; otherwise it names the other histories.
- **Rejected:** Continuing the chain of the restored snapshot. It saves a full copy, but the only link is the 32-bit checksum in the incarnation's ID, and a restore with
  `--accept-loss` differs from its chain. Always requiring `--snapshot` with two incarnations: every cluster that was once restored would need it for good.
- **Remains:** A trial that is backed up after the real cluster's last backup looks like its successor; the restore takes it, and names both. A snapshot of 0.5.0 with
  A511 never got the entries, so it stays incomplete; the next backup starts a new chain. After `cluster reset`, no backup age is recorded.
- **Test:** `tests/archive/test_histories.py`.
- **Cost:** The first backup after a restore copies everything, as one to a new location does. A default restore reads each snapshot three times instead of once. Not measured.
