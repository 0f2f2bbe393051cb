# O11: a session of an old credential outlived the key rotation

**Found.** An independent, model-run test of the administrator's procedures. After `retire`, a session that an old link
had begun after `switch` still entered a crew report.

**Cause.** Sessions were signed with the current key, whichever key had signed the caller's credential.

**Fix.** A session is signed with the key of the credential that begins it.

**Test.** tests/api/test_sessions.py.

**Cost.** None.
