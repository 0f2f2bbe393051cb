# O16: an ended alarm named another branch after a renumbering

**Found.** An independent, model-run test of operations. A `returned` alarm of line 27-30 kept an ID that had become
that of line 29-30.

**Cause.** Only active alarms were matched to a new model.

**Fix.** All listed alarms are. If the element is removed and another has its ID, `element_id` becomes -1.

**Test.** tests/alarms/test_model_changes.py: the test of an ended alarm.

**Cost.** None measured.
