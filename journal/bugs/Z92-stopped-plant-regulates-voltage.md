# Z92: stopped plant regulates voltage

**Found by** an independent, model-run test of the what-if fixes.

**Symptom.** A stopped plant or pump draws power. A what-if lets it regulate voltage, and misses violations.

**Cause.** Only its active power is capped.

**Open.** It has no fix and no test.
