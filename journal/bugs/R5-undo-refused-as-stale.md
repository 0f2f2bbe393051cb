# The undoing of a model change was refused

- **Found by:** an independent, model-run reading of the operator's tools.
- **How it showed:** A change removed a branch, and its sensor went to the branch that took its number. The old files were then refused as having outdated numbers.
- **Cause:** The check for [outdated row numbers](O12-outdated-row-numbers-accepted.md) saw a sensor that kept its `element_id` while its branch got another.
- **Fix:** A sensor may return to an element that it has had.
- **Test:** `test_a_change_that_moved_a_sensor_off_a_removed_branch_can_be_undone` in `tests/rollout/test_successor.py`.
- **Cost:** An outdated list passes if it puts every affected sensor on one of its earlier elements. The printed difference still shows the moves.
