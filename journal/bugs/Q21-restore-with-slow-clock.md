# Q21: `metadata restore` relied on the administrator's clock

**Found by** a reading of the code, and reproduced in process.

**Symptom.** With a clock behind that of an earlier restore, the new term was below the workers', and no version followed. The same time is
the floor of credential generations, and of version numbers just after a restored backup.

**Fix.** The command uses the cluster clock, unless no two nodes agree. A sequencer starts its term above every term that a worker reports.

**Test.** `tests/versions/test_restore_clock.py`.

**Cost.** One round of clock samples.
