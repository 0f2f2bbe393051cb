# etcd sent its peer traffic to `HTTPS_PROXY`

**Found by** an independent, model-run test of the administrator's tools.

**Symptom.** The cluster never started, and named no cause.

**Cause.** The server inherited the variable.

**Fix.** It gets no proxy variable.

**Test.** `tests/metadata/test_member_health.py`.

**Cost.** None known.
