# X67: an outage of the supplying bus hides an earlier restoration

**Found by** an independent, model-run test of the estimator's fixes, in process. The fix of X52 caused it.

**Symptom.** With 2 s scans, a feeder reclosed behind a failed card. The branch upstream then tripped and reclosed. The live bus stayed de-energized.

**Cause.** The restoration's step still awaited the next scan when the supplying bus read 0, and all steps of such a bus were discarded.

**Fix.** Only each flow's last step is discarded. That alone failed the new test: while the near meter was absent, the dead far meter replaced it,
whose scans had missed the restoration. A meter with a pending step is now kept.

**Test.** `tests/estimation/test_input_cards.py`.

**Limit.** Values are false until the scan after the step: in the original case one value for 1.3 s beyond the 5 s window, instead of eight to the run's end.
