# L7: without the metadata store, some nodes served `/metrics` to a revoked credential

**Found.** An independent, model-run test of access control and limits. Workers, sequencers, history and what-if nodes
answered 200.

**Cause.** They read revocations only on a scrape, and saved none.

**Fix.** Every node follows the revocations and saves them. A node that was down during a revocation learns of it only
from the store.

**Test.** tests/rollout/test_credentials.py.

**Cost.** Each of those nodes polls the store about once per second; workers of a large cluster less often. Not
measured.
