# One lost segment of versions hid all earlier versions

- **Found by:** an independent, model-run test of storage.
- **How it showed:** After the loss of the segment with versions 500 to 533 was accepted, every version from 1 to 575 got status 410.
- **Cause:** The ancestors form a tree with one path to each version, and version 512 is on the path to all before it.
- **Fix:** A search that meets a lost manifest continues from its newest stored predecessor, which the shards find by the tags in their catalogs. The
  searches by time do the same. A time is refused only if the version that ends it is lost too, because only that one says how long its predecessor lasted.
  Numbers that a restore has skipped are left out, although a backup's log can hold their manifests.
- **Test:** `tests/archive/test_lost_versions.py`.
- **Cost:** The first such search on a node reads the catalog of every shard up to that version, and needs a complete replica of each. Not measured.
  A version that is older than `retention_s` starts none.
