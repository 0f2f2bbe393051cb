# A33: an interrupted `credentials issue` left no profile

**Found by** an independent, model-run test, as a lead.

**Symptom.** The earlier credential was invalid, and the new one was written nowhere.

**Cause.** The command waited up to 10 s for the nodes before it wrote the profile.

**Fix.** It writes the profile first. If it is interrupted during its write to the metadata store, it must still be repeated.

**Test.** `tests/cluster/test_interrupted_issue.py`.

**Cost.** None.
