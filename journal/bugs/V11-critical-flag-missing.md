# V11: The flag `critical` was missing if the dependence crossed areas

**Found by** an independent, model-run test of the live estimate. The only P meter of a chain over four areas lacked the flag
in about half of the versions.

**Cause.** The test needed a leverage within 0.001 of 1, and reused boundary covariances are less exact.

**Fix.** A row with a leverage over 0.75 is also critical if its residual is under 0.001 sigma. Residuals come from the exact
factorization.

**Test.** `tests/estimation/test_sparse_sensors.py`.

**Cost.** In a feed without noise, a weakly checked sensor gets the flag too.
