# K12, C505: acknowledged entries, and whole groups, in one failure domain

**Found by** an independent, model-run test of the core. K12 had been accepted as a limit in [automatic repair](../automatic-repair.md).

**How it showed.** After a repair had put two replicas in one site, those two acknowledged alone, and that site's loss took 20 acknowledged batches (K12).
A second repair put all three members in one rack; none moved back, and `cluster status` reported health (C505).

**Cause.** Any two syncs committed an entry. A repair accepted any spare on another host. Three members in one domain were taken for a cluster on one machine.

**Fix.** An entry is committed only by two members in different domains, unless the shard has only one. The epoch between a removal and an addition remembers
that requirement. No replacement reduces a group to one domain. Members that share a domain on several hosts are misplaced, so what 0.5.0 left there moves back.

**Rejected.** Showing an entry after two syncs, and delaying only its acknowledgement: a version would then name entries that one site's loss destroys.

**Tests.** `test_two_members_of_one_domain_acknowledge_nothing_and_get_no_third`, `test_members_that_a_repair_has_left_in_one_domain_move_back`, and
`tests/log/reconfiguration_simulation.py`.

With the single replica paused, and `replace_after_s = 10`, all 20 acknowledged batches now survive the loss of the site with two replicas.

**Cost.** Only while two members share a domain: each acknowledgement waits for the third, and the shard refuses entries while that one is down, or is between the two epochs of its drain.
That is still better than two members, which both must run. With three domains the commit rule is unchanged.
