# Q101, Q102: correct sensors doubted

**Found by** an independent, model-run test of the core.

**Symptom.** Reported switching under slow scans. Correct meters are listed as reversed for 3 s; a correct status is doubted for over 5 s.

**Cause.** Not established.

**Open.** It has no fix and no test.
