# X27: A generator's trip moved the estimate to flows that never existed

**Found by** an independent, model-run test of the live estimate, on the IEEE 39-bus grid with 10 s scans. The slack took up the whole
loss, and an unchanged injection of -104 MW showed -8.6 ± 7.6.

**Cause.** The sensitivities share an imbalance by capacity, and no variance covered another dispatch. The simulator shares it the same
way, so no instance showed this.

**Fix.** The slack's share is a further unknown of a reported generator change, and of an operation that cuts off or restores a part
(`estimation/alignment/sensitivities.py`). Its prior puts the whole imbalance at three sigmas, and newer scans fit it. Of 8 scan phases,
6 had a false value, and none has now. A single other unit that takes up the loss has no such unknown.

**Test.** `test_a_loss_that_the_slack_alone_takes_up_leaves_no_false_value` in `tests/estimation/test_correct_telemetry.py`.

**Cost.** Flows towards the slack are wider until a scan shows its share. [X18](X18-combined-changes.md) has the totals.
