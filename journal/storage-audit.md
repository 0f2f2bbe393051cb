# Trying to lose data in the archive and in backups

A second reader went through the storage code, and ran `python -m experiments.overlapping_faults SCHEDULE` at 120 buses. Reading found every fault; the runs found none.

## Faults

Each has a test in `tests/archive/`.

| Fault | Fix | Rejected |
|---|---|---|
| Three losses of the metadata store in a row published version 9 three times. After `gridtwin restore`, a loss resumed at the backup's number. | The parent's manifest is tagged with the skipped numbers before the commit. A restored sequencer knows the backup's last version. | Always jumping to the time in milliseconds: one line, but every recovery would depend on the administrator's clock. |
| A node with an empty disk wrote the shared marker into a bare mount point. All nodes of that machine then took it for the archive. | One marker for each node | A random ID in the marker: nodes race to create it. Waiting for the peers' catalogs: a directory that is local to each machine looks the same. |
| An unmount between the check and the upload went unnoticed, and the local copy was deleted. | The marker is checked after each write too. | |
| A rebuilt catalog took its sealing times from the local clock. A slow one would expire versions early, with the objects that the replicas share. | It takes the cluster clock. | |
| One damaged object made a backup impossible to restore, while later runs reported success. | `backup --verify`, `restore --accept-loss`, and two copies of each snapshot | Verifying in every run: it reads terabytes. |

The test of a corrupting archive failed in 2 of 5 runs. It damaged the object after the write, and a peer verified it in between. It now damages the data before.

## Runs without a violation

One run each.

| Schedule | Faults | Readings checked |
|---|---|---|
| `kill_during_archiving` | 14 rounds of SIGKILL for one to three log nodes, timed by an upload's temporary file | 289,404 |
| `kill_backup_and_restore` | SIGKILL for 4 backups and 3 restores; etcd; then a loss of etcd | 91,068 |
| `damage_archive` | Every Parquet object, then every index, damaged and then missing. Reads were complete or refused. | 275,492 |
| `expire_around_overrides` | Retention of 120 s with an override, a withdrawal, a reading that was an hour old, a full restart and an empty disk | 131,924 |
| `upgrade_and_change_model`, seed 2 | A rolling upgrade from 0.2.0 | 233,287 |

The first run of `kill_during_archiving` archived no readings, because they stay local for 75 s; it now waits. The packing kept every bit of 20.8 million readings in 18,397
batches with NaN payloads, infinities, and values, times and counts at the limits of each field.

## What remains

- An archive or a backup on a mount point that was never mounted cannot be recognized.
- Archived objects are not scrubbed. Without a mirror, a damaged one is lost unless a backup has it.
- If the cluster clock itself is far behind, the data of that time is stamped as old. The horizon follows it back, and then needs as long to catch up.
- Version numbers can still repeat if the metadata store and the disk of the leading sequencer are both lost between a restore and its first version.
