# Z75 and Z77: links after a model change

**Found by** an independent, model-run test of the fixes of Z61 to Z67.

**Z75.** After a model change, Back or a saved live link opens another substation. `describeView` writes the substation's row, not a stable ID.

**Z77.** A damaged link that is opened from a version with an earlier model shows the live grid without its alert. The fix of Z66
clears `error` when the live model is adopted.

**Fix.** Writing the ID of one of the substation's buses into the link, and passing the damaged link's error to `showLinkedElements`.
A link that was saved without that ID still resolves by row. A first pair of tests timed out with and without the fix, and was replaced.

**Test.** tests/console/test_links_after_model_change.py.
