# O2: a second status sensor made a crew report impossible to withdraw

**Found.** An independent, model-run test of the administrator's procedures. The breaker got the added sensor's ID. The
old report could not be replaced or withdrawn.

**Cause.** A report's target was the breaker's first sensor, which each model chooses anew.

**Fix.** The target is the breaker, and any of its sensors names it. A record on a retired sensor still ends the
breaker's earlier reports, so removing that sensor revives none. Letting such a record apply was rejected: an upgrade
would revive reports that `--end-overrides` had ended.

**Test.** tests/rollout/test_overrides.py.

**Cost.** No format change. Not measured.
