# R34: the upgrade stopped halfway on a cluster with an unsafe mirror

**Found by** an independent, model-run test of the administrator's tools.

**Symptom.** With the mirror on the archive's own S3 server, `cluster restart` ended after the first log node. Versions stayed current.

**Cause.** The instructions moved the mirror only after the restart, and an upgraded node reports such a mirror as a problem.

**Fix.** That step now comes first. Ignoring archive problems in a restart was rejected: a wrong archive setting would then reach every replica.

**Test.** None, because only the instructions changed.

**Cost.** None.
