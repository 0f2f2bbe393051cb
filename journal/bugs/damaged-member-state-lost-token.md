# A damaged `member.json` disabled an etcd member's revision witness

**Found by** reading, in an independent, model-run test of the core, and then reproduced.

**Cause.** A member with data and without a readable state file took etcd's default token. If it became ready before both peers
answered, it kept that token, and members with different tokens ignore each other's revisions, by which an old disk is recognized.

**Fix.** A ready member with the default token adopts the one on which both peers agree.

**Test.** `test_member_with_a_damaged_state_file_regains_the_cluster_token`.

**Cost.** Two requests per second on each member of a store that 0.3.0 or earlier has created.
