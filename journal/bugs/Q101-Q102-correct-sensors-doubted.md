# Q101, Q102: correct sensors doubted

**Found by** an independent, model-run test of the core.

**Symptom.** Reported switching under slow scans. Correct meters are listed as reversed for 3 s; a correct status is doubted for over 5 s.

**Cause** of Q102. A reported opening stays unconfirmed until a reading nearby steps, which takes up to one scan.

**Fix.** An opening that two gateways report needs no such step. Of 40 random switching sequences, 20 have a breaker that is unknown for over 5 s, for 24;
unknown positions in all their versions fell from 13,677 to 7,923.

An operation that only one gateway reports still waits for the scan, because a false status [gives the same readings](../undecidable-cases.md#review). Without a meter on the branch, the position can stay unknown beyond that scan.

**Cause** of Q101. It did not occur in those sequences, and needed a load tuned so that a generator's stop exactly reverses a flow. The advanced scans around it predicted the new
value, but within 3.5 MW, and a confirmation must exclude the smallest fault, 0.9 times the value, by 5 sigma. The meter was listed for 5 s.

**Fix.** A reversal's error is twice the value, and the same scans exclude that by 10 sigma. Such a reading is no longer listed. It stays discarded until it is confirmed as before.
The test is in `tests/estimation/test_staggered_scans.py`.
