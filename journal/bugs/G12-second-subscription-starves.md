# G12: a slower second subscription never yielded

**Found.** An independent, model-run test of the clients. Two subscriptions of one client yielded 396 and 0 versions in
20 s.

**Cause.** The slower one waited for the client's highest version, which the faster one kept raising.

**Fix.** A step of the iteration needs the highest version at its start, and the highest that a request has returned.

**Test.** tests/api/test_client_failover.py, `test_a_subscription_yields_although_another_stays_ahead`.

**Cost.** Concurrent steps of two subscriptions can end in either order of versions. Each subscription still only
increases.
