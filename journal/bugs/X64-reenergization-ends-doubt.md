# X64: re-energizing upstream makes a stuck status observed

**Found by** an independent, model-run test of the estimator's fixes.

**Symptom.** A line tripped with stuck statuses. The branch upstream opened and reclosed, and the status became `closed, observed`.

**Cause.** `_trace_drop` took the closing as the reason why the line's flow had ended, unless flows had shown the line open.

**Fix.** A closing explains no doubted drop if its branch's flow stepped after the drop, or if its report is later than any status scan could be.

**Test.** `tests/estimation/test_ended_flows.py`.
