# A5: commands applied to an escalation that the operator had not seen

**Found.** An independent, model-run test of alarms. `gridtwin alarms shelve` hid an alarm that had risen from 107% to
152% since `list`.

**Cause.** The command line used the revisions of a new list, and the client sent the highest revision for all alarms.

**Fix.** The commands take `--revision`, which `list` prints. Without it they refuse an alarm that was annunciated again
since it was raised. For alarms with different revisions, the client first reads the changes and drops the unseen ones.

**Test.** tests/alarms/test_service.py: the tests of the client and of the command line.

**Cost.** One more request for alarms with different revisions. An alarm that 0.3.0 raised needs `--revision`.
