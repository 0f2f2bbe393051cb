# Q42: a lost metadata store denied earlier models

**Found by** an independent, model-run test of the core.

**Symptom.** Until the restore, queries in an earlier model got 404, and `gridtwin model list` said that no version had been published.

**Cause.** They decided on the head, which the checked store passes unchecked, because its check reads that key.

**Fix.** A negative answer needs a verified head. So do `model list`, and the commands that load the cluster's model.

**Test.** `test_a_lost_store_does_not_deny_an_earlier_model`.

**Cost.** Those commands also wait for an absent log node after a cold start. An unknown `model_hash` takes a second read of the head.
