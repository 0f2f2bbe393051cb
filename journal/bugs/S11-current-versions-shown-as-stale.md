# Current versions were shown as stale

**Found by** earlier work on the project; it was a known issue ([machine-failover.md](../machine-failover.md)).

**Symptom.** After an API node's links to the log healed, up to 9 current versions were stale.

**Cause.** Versions reached the node before its poll of the watermark was answered.

**Fix.** A poll that takes over 250 ms is also sent through the sequencers. After a partition from the sequencers too, a
version can still arrive before the first answer.

**Test.** `tests/api/test_relayed_watermark.py`.

**Cost.** None while the log answers.
