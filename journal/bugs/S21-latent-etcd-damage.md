# Damage to etcd's write-ahead log stayed latent

**Found by** earlier work on the project; it was a known issue ([damaged-disks.md](../damaged-disks.md)).

**Symptom.** A damaged member ran on, and failed at its next start, when another member was down.

**Cause.** Only the served content was compared.

**Fix.** The node hashes the written part of the log and the newest snapshot, and reads them again from the disk. After
a change the member rejoins, once the others are a quorum. Damage before a record's first read, 2 to 30 s after its
write, is missed.

**Test.** `tests/metadata/test_member_health.py`.

**Cost.** The files are read again after a pause of 30 times the last pass's duration, from 2 to 30 s. Not measured.
