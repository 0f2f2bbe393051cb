# A hung etcd member counted as healthy

**Found by** an independent, model-run test of the administrator's tools.

**Symptom.** `cluster status` exited with 0, and `cluster restart` stopped a second member.

**Cause.** A member never withdrew its readiness.

**Fix.** It is not ready while its linearizable read fails, which takes up to 3 s to show.

**Test.** `tests/metadata/test_member_health.py`.

**Cost.** None known.
