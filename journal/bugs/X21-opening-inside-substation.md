# X21: An opening inside a substation counted as a failure of its gateway

**Found by** an independent, model-run test of the estimator on a cluster, with correct telemetry. One gateway had two busbars. The
coupler opened, and the dead busbar's meters read exactly 0. Then 25 correct sensors stayed rejected, both busbars and the coupler were
unknown, and no `loss_of_supply` alarm was raised.

**Cause.** A zero voltage and 30% of zeros mark a restarted gateway. [F2](F2-dead-busbar-fails-gateway.md) exempts the zeros that
another gateway's statuses explain, and no other gateway sees a coupler or a transformer inside a substation.

**Failed attempt.** A gateway that had measured anything since its latest step to zero was its own witness. That was undone, because it
caused [X31](X31-failed-input-card.md).

**Fix.** A gateway's own report of an opening counts only with one of two kinds of evidence, neither of which a failed input produces:

- The region is solved without the suspects' zeros, and the live bus balances without the branch, in P and Q (`explanations/balances.py`).
  Readings that the alignment has advanced by that very opening are omitted. This needs no history.
- Where the bus's load is unmetered, its other branches have together stepped by the interrupted flow (`network/supply_steps.py`). That
  verdict lasts until the breaker closes or [the supply returns](X42-confirmed-opening-never-retested.md). It uses an existing field of the checkpoint, whose format is unchanged.

**Test.** `tests/estimation/test_dead_buses.py`. The cluster case holds, with both alarms. Of 80 random openings inside substations
(seeds from 410000), 45 rejected correct sensors before and 4 after; none had a false value.

**Cost.** One more solve in a search whose region has a suspected gateway with other readings than zeros, and one more kernel for each
area and version. Neither was timed. With slow scans, the gateway is distrusted until the supplying flows have been scanned.

**Open.** If the live bus has an unmetered load and an unmetered branch, neither test applies, and the substation stays unknown
(`tests/known_bugs/test_dead_busbars.py`). A step of only some branches was not accepted, since any event nearby causes one. One
case with a failover 1 s after the opening also stayed unknown.
