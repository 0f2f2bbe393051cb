# An archive that was never mounted was trusted

- **Found by:** an earlier reading of the storage code; an independent, model-run test then reproduced it.
- **How it showed:** The nodes wrote to a bare mount point and deleted their copies. The later mount hid 11,450 readings.
- **Cause:** A node recognized an unmount only by a marker that it had written earlier.
- **Fix:** A directory without the marker is refused if `/etc/fstab` lists a mount point above it that is not mounted, or if it, or its nearest
  existing parent, is empty and on the root's or the node's file system. Backups get the first check. A mount point that has other files and is not in
  `/etc/fstab` is still not recognized.
- **Rejected:** Requiring the marker everywhere: it would stop every new archive that follows the earlier instructions.
- **Test:** `test_a_mount_point_that_was_never_mounted_gets_nothing` and the test after it in `tests/archive/test_verified_copies.py`.
- **Cost:** An empty local directory needs the file `gridtwin-store` before it becomes an archive.
