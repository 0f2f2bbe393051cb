# X43: a stopped load made a refuted status `closed, observed` again

**Found by** an independent, model-run test of the estimator's fixes, on a cluster.
One of two parallel transformers tripped with stuck statuses. Later the load behind them stopped. Analog sensors were scanned every 2 s.

**Cause.** Between the staggered scans, either the trace took the old drop for an injection that had ended, or a search fitted the
branch as closed for one version. Each ended the doubt for good.

**Fix** (`network/reports.py`), for a branch that flows have shown open. An ended injection explains its drop only if no second
path reaches the bus. A fit as closed ends no doubt while the branch's own P readings permit an opening.

**Failed attempt.** Only letting the trace follow the parallel path was not enough, since discounted readings made the supply look idle too.

**Test.** `tests/estimation/test_ended_flows.py`.

**Cost.** If such a branch is reclosed with its statuses still stuck, its breakers can stay unknown until it carries a flow.
