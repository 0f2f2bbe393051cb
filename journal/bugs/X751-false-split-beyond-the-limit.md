# X751: A false split beyond the limit on expansions stayed observed

**Found by** an independent, model-run test of the limits on memory. On a cluster, splits filled a worker's 12,000 expanded nodes. A closed bus coupler that carried 35 MW
then reported open, and was `open` and `observed` for the remaining 20 s, also in the past state. With 10,000 split nodes it was `contradicted` within 0.7 s. No release has the limit.

**Cause.** The compact form shows a split group's positions at once and leaves their test to the expansion, which the limit can postpone for ever.
A past state had the same fault for a split that only its frames show, such as a late one.

**Fix.** `topology/limits.py` withholds the nodes and switches of every group that requires an expansion and is refused one, live and in past states. A live group stays withheld until
it is expanded or no longer requires that. The fix only removes values from the expanded state, so the estimator's inputs and the workers' agreement are unchanged.

**Not tried.** Treating the statuses as expired, as past states do with doubted ones: the estimator would then take a true split for one bus.

**Wrong guess.** That a group with a doubted status would trust it again once splits displace it. A stuck coupler stayed `contradicted` on a cluster.

**Tests.** `test_false_split_beyond_the_limit_is_unknown_until_it_is_expanded_or_ends` in `tests/topology/test_memory.py`, and `test_late_false_split_beyond_the_limit_has_no_false_value` in `test_past_states.py`.

**Cost.** True splits beyond the limit lose their positions too. Within the limit, one test of a mask for each area and attempt; not measured.
