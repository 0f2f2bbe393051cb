# X47: a card that failed during a worker's restart was never tested

**Found by** an independent, model-run test of the estimator's fixes, on a cluster.
The card had under 30% of its gateway's readings. Live buses stayed de-energized.

**Cause.** A constant supply contradicted an opening only if the worker knew readings from 2.35 s before it. An adopting worker's
history starts at the adopted version.

**Fix.** For an unscanned meter at the supplying bus, any history from before the opening suffices.

**Test.** `tests/estimation/test_input_cards.py`.

**Cost.** If the adopted version falls between the supply's step and the status of a real opening, the gateway may be distrusted. That was not measured.

**Limits.** Scanned meters and those at far ends keep the margin. A card that fails just before the adopted version is still untested.
