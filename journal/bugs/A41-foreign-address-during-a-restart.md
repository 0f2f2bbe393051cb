# A41: foreign address during a restart

**Found by** an independent, model-run test of the client fixes.

**Symptom.** A profile lists another cluster's address, and the only API node restarts. A valid client gets `AuthenticationError`.

**Cause.** One failed connection counts like a refusal.

**Open.** It has no fix and no test.
