# Q101, Q102: correct sensors doubted

**Found by** an independent, model-run test of the core.

**Symptom.** Reported switching under slow scans. Correct meters are listed as reversed for 3 s; a correct status is doubted for over 5 s.

**Cause** of Q102. A reported opening stays unconfirmed until a reading nearby steps, which takes up to one scan.

**Fix.** An opening that two gateways report needs no such step. Of 40 random switching sequences, 20 have a breaker that is unknown for over 5 s, for 24;
unknown positions in all their versions fell from 13,677 to 7,923.

**Open.** An operation that only one gateway reports still waits for the scan. Q101 did not occur in those sequences.
