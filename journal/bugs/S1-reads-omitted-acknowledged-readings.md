# Reads omitted acknowledged readings

**Found by** earlier work on the project; it was a known issue ([damaged-disks.md](../damaged-disks.md)).

**Symptom.** With one holder on a truncated disk and the other absent, every read answered 200 with 0 of 50 readings.

**Cause.** A restarted replica trusted its disk after 1 s of a peer's silence. [damaged-disks.md](../damaged-disks.md) had
accepted that for availability.

**Fix.** Standing needs both peers. That first left a new spare without standing if a survivor stopped just after the
join, which `test_a_node_is_drained_under_load` showed. A membership now names the spare's process, which has standing
at once. Live frames were not exempted, because a missing override would make them wrong.

**Test.** `tests/log/test_silent_loss.py`. `tests/log/simulation.py` no longer excuses any entry, and passes its 2,000
schedules.

**Cost.** After a replica restarts while another is absent, the shard refuses reads and frames, and replaces no member,
until that one or an empty node of its name starts. Ingest continues. One failure in a running shard costs what it did.
