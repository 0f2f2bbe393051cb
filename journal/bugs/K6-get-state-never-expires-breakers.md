# K6: `get_state` never expired a breaker

**Found.** An independent, model-run test of the clients. A breaker was `closed`, `observed` and `fresh` in a state that
was 14 s old.

**Cause.** Only `Update.get_current_breakers` aged the evidence.

**Fix.** `get_state` applies the same rule to the latest version.

**Test.** tests/api/test_client_staleness.py, `test_get_state_expires_the_breakers_of_an_old_latest_version_only`.

**Cost.** One pass over the breakers in Python.
