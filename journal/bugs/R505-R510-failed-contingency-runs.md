# R505, R510: one failing N-1 run stopped the others, and stayed failed

**Found by** a model-run design review; R505 with stubs for the log and the solver.

**Cause.** The service retried the first requested run without a limit, and peers copied that run, so no continuous run finished while its version was unreadable (R505).
A failed share counted as known, so it spread to peers and their result for it was never asked for (R510).

**Fix.** Each run has its own failure count and retry time, for reading its version and for the solver alike. After the limit its share fails with the cause. Failures stay on their
node. An equal request 30 s later solves them again. In the review's case, 5 continuous runs finish in 30 s, for none before.

**Tests.** `tests/contingency/test_service.py` and `test_runs.py`.
