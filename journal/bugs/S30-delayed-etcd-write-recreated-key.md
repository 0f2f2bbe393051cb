# A delayed etcd write could recreate a deleted key

**Found by** earlier work on the project; it was a known issue ([metadata-store.md](../metadata-store.md)).

**Symptom.** It was never observed; the test sends the copy itself.

**Cause.** A creation compared only the key's absence, which holds again after a deletion.

**Fix.** Every deletion writes a marker key, and every creation compares the marker's revision.

**Test.** `tests/metadata/test_member_health.py`.

**Cost.** One more read for each creation. Not measured.
