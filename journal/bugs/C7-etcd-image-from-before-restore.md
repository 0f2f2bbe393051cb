# An etcd member on an image from before a restore stopped the store

**Found by** an independent, model-run test of the core.

**Symptom.** No quorum formed, and both intact members stopped answering.

**Cause.** The new store had the old one's cluster ID, so the old member's higher term counted.

**Fix.** A new store's cluster token is the hash of a random share from each member. A member whose peers agree on
another token sets its data aside and rejoins. Revisions are compared only within one token.

**Test.** `tests/metadata/test_member_health.py`.

**Cost.** One more file, `member.json`. A store that 0.3.0 has restored shares its ID with its predecessor.
