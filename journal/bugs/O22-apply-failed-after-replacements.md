# `model apply` failed once all initial replicas were replaced

**Found by** an independent, model-run test of the administrator's tools.

**Symptom.** It timed out on the drained nodes.

**Cause.** Each new `ShardClient` asked the configured members before it had read the memberships.

**Fix.** Its first request waits for that read, for up to half of its timeout. Profiles from `model apply` and
`rotate-key` name the present members.

**Test.** `tests/log/test_shard_identity.py`, `test_a_new_client_finds_a_shard_whose_initial_members_are_all_gone`.

**Cost.** One read of the store before a client's first request. Not measured.
