# A41: foreign address during a restart

**Found by** an independent, model-run test of the client fixes.

**Symptom.** A profile lists another cluster's address, and the only API node restarts. A valid client gets `AuthenticationError`.

**Cause.** One failed connection counts like a refusal.

**Fix.** The client reports a refusal at once only if every address has refused. If some do not answer, it tries for `timeout_s`, and then reports the
refusal only if no node has ever accepted the credential. A wrong credential beside a stopped node therefore takes `timeout_s` to show.

**Test.** `tests/api/test_foreign_node.py`.
