# X45: opening an unloaded line inside one gateway distrusts that gateway (open)

**Found by** an independent, model-run test of the estimator's fixes, on a cluster.
The line carried 2 Mvar of charging. After its opening, 27 correct sensors stayed rejected. No value was false.

**Cause.** `explanations/balances.py` cannot tell a flow of a few sigmas from zero with one set of readings.

**Failed attempt.** Accepting a balance that is nearer to zero than to the interrupted flow fixed the case. But with a failed card on
the same line, 2 of 6 runs of 40 s then had lasting false values, against none without the change. A fix must accumulate
evidence over many readings.

**Test.** `tests/known_bugs/test_dead_busbars.py`.
