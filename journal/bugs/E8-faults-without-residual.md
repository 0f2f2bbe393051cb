# E8: faults without a residual (partly fixed)

**Found by** the generated instances 200905 (a reactance 30% off: -606 ± 13 MW for -765, 4.0 s) and 201627 (a load that the model lacks:
exactly 0 for -63 MW, 1.5 s).

**Cause of 200905.** The reactance did leave a residual, but only in an angle reading. Searches have no rows for angles, so the whole
grid's solve rejected that reading without a rival, and nothing widened the sigmas as beside any other rejected sensor.

**Fix.** A rejected angle starts a search, whose protection levels cover the impedances within four branches
(`explanations/protection.py`). Instance 201627 passes too, but which change mended it was not determined.

**Failed attempt.** Solving the branches with the largest residuals as rivals of each cluster ([E7](E7-wrong-connections.md)) changed
neither case.

**Still open.** Values are inferred from the zero injection of a bus with an unmodelled load, and the good angle sensors are still
listed as rejected. Covering a hidden fault at every unchecked branch and zero injection was not tried; [the protection
levels](../protection-levels.md) have the cost of a wider reach.

**Undecidable.** Three buses form a chain of lines of 0.005 + 0.03j per unit, with V, P and Q (sigma 0.6) measured at its head. The model has no load
at the middle bus. With 60 MW and 15 Mvar at the end, the sensors read 60.37 MW and 17.23 Mvar. With 20 MW and 5 Mvar in the middle, and 40 MW and
10.6 Mvar at the end, they read 60.27 and 17.21. The second line carries 60 or 40 MW. Only an estimator that trusts no zero injection is right in both.

**Tests.** `tests/estimation/test_unchecked_errors.py`; `tests/estimation/test_twins.py` shows the remaining instance undecidable.

**Cost.** Wider sigmas of unchecked flows near a rejected angle. [E7](E7-wrong-connections.md) has the coverage.
