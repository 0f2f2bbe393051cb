# X71, X72, X74: a fluctuating injection is taken for zero

**Found by** an independent, model-run test of the estimator's fixes. The attempt for E21 caused all three.

**Symptom.** A generator that alternated between 36 and 50 MW every 0.5 s lost its status, and what-ifs took it as offline (X71). A load of 20 to 27 MW
that the model lacks was missing from a what-if's `lost_mw` (X72). A stuck `offline` of a unit with 42 to 50 MW was `observed` (X74).

**Cause.** The whole step was added to the sigma, and an injection within 4 sigma counts as 0. Refuting `offline` takes 8 sigma.

**Fix.** That term is undone, so [E21](E21-uncalibrated-sigmas.md) is open again for oscillations.

**Test.** `tests/estimation/test_sigma_coverage.py`.
