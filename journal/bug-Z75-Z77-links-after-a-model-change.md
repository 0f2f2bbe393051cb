# Z75 and Z77: links after a model change (open)

**Found by** an independent, model-run test of the fixes of Z61 to Z67.

**Z75.** After a model change, Back or a saved live link opens another substation. `describeView` writes the substation's row, not a stable ID.

**Z77.** A damaged link that is opened from a version with an earlier model shows the live grid without its alert. The fix of Z66
clears `error` when the live model is adopted.

**Attempt.** Writing the ID of one of the substation's buses into the link, and passing the damaged link's error to `showLinkedElements`.
It compiled, but its browser tests timed out on an overloaded machine, with and without it, so it is unverified and was not kept.

**Test.** tests/known_bugs/test_console_links.py.
