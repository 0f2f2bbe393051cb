# A31: a flipped bit changed a spool's sensor table

**Found by** an independent, model-run test, as a lead. It was reproduced on a spool, not on a whole cluster.

**Symptom.** A gateway accepted a `gateway.json` in which `v1` had become `v0`. That table says to which sensor each spooled reading belongs.

**Cause.** The file had no checksum.

**Fix.** The file holds a second copy and a checksum, and the intact copy is used. If both are damaged, the start fails.
A file of release 0.3.0 gets them at the next change of its table.

**Test.** `tests/ingest/test_spool_identity.py`.

**Cost.** The file is twice as large. Release 0.3.0 ignores the two fields.
