# A4: a resumed API node repeated an old shelving

**Found.** An independent, model-run test of alarms. A paused node ran its copy of a 24 h shelving after the operator
had corrected it to 10 s.

**Cause.** A shelving did not advance the revision that commands are checked against.

**Fix.** An alarm records `shelved_revision`, and a command with an older revision skips it. A hash of the command lets
a repeated request return the same alarms. A command ID in the request was rejected, because 0.3.0 nodes refuse unknown
fields. The Python client remembers the revisions of its own shelvings, so a caller can still reuse the objects that it
listed.

**Test.** tests/alarms/test_service.py: the test of a repeated shelving.

**Cost.** Two optional stored fields. An HTTP client must name the newer revision to change a shelving. A 0.3.0 node
does not apply the check.
