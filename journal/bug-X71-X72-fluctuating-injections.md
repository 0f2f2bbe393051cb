# X71, X72: what-ifs take a fluctuating injection for zero

**Found by** an independent, model-run test of the estimator's fixes. The attempt for E21 caused both.

**Symptom.** A generator that alternated between 36 and 50 MW every 0.5 s lost its status, and what-ifs took it as offline (X71). A load of 20 to 27 MW
that the model lacks was missing from a what-if's `lost_mw` (X72).

**Cause.** The whole step was added to the sigma, and both consumers take an injection within 4 sigma for 0.

**Fix.** That term is undone, so [E21](bug-E21-uncalibrated-sigmas.md) is open again for oscillations.

**Test.** `tests/estimation/test_sigma_coverage.py`.
