# L1: a revoked operator's queued requests still ran

**Found.** An independent, model-run test of access control and limits. Crew reports were created up to 13 s after the
revocation.

**Cause.** The credential was checked once, before the waits for the body, the write pacing and the CPU share.

**Fix.** It is checked again when the handler starts, just before an override, alarm command or what-if takes effect,
and before a read's response is sent. A download that has begun is completed.

**Test.** tests/api/test_access.py.

**Cost.** Not measured.
