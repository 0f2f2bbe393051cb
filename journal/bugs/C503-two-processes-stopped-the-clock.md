# C503: with two sequencers down, no node could start

**Found by** an independent, model-run test of the core.

**How it showed.** Two of six hosts in three sites were lost and repaired. A restarted worker then logged `clock_unsynchronized` for good.

**Cause.** Each failure domain had one fixed source of its clock.

**Fix.** While that source is silent, a node also samples one other node of the domain, and takes the next after each failure, other hosts first. A domain still has one vote.

**Test.** `test_any_running_node_of_a_domain_supplies_its_clock`.

**Cost.** One more request in each round for a domain whose first source is down.
