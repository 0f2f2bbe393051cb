# V14: Older scans refuted a reported tap change

**Found by** an independent, model-run test of the live estimate. For 9.4 s the old position was `inferred, conflict`, with a
voltage of 0.994 ± 0.0012 pu for 1.022. Shunts and generators did the same.

**Cause.** A setting was applied without its time, so no reading became obsolete, and a search restored the old parameter.

**Fix.** `estimation/measurements/setting_changes.py` keeps each change with the interval in which it happened. The alignment
predicts its effect from the model and advances the older readings, unless newer ones refute it. The changes follow the other
tables of a search's evidence, where a worker of 0.3.0 ignores them.

**Failed attempts.**

- The alignment waited for readings under 0.68 s old to be replaced. The first search then found a wrong tap, and later ones kept it.
- The sensitivities hold a generator's voltage, so they underestimated the reactive effects of its trip.
- They also omit a feeder that was just restored. Its older readings are now widened instead.

**Test.** `tests/estimation/test_reported_changes.py`.

**Cost.** Until the next scan, sigmas near a tap change are up to 0.008 pu. Speed: not measured.
