# X63: a failover between two scans revokes an opening (open)

**Found by** an independent, model-run test of the estimator's fixes.

**Symptom.** Scans are staggered over 4 s, and a worker dies 2.5 s after a remote line opens. A bus that was de-energized earlier, and whose
meters read exactly 0, stays unknown. No value is false.

**Cause.** A checkpoint has no steps of the supply, so it stores one that awaits the other branches' scans as a revocation.

**Not fixed.** Without that rule, a failover could hide a restoration ([X52](X52-restoration-of-reduced-load.md)), which is worse. A fix needs
signed steps in the checkpoint, and was not attempted.

**Test.** `tests/known_bugs/test_events_after_openings.py`.
