# X13, X24: The end of a flow was doubted too little at ties, and too much after a load had stopped

**Found by** independent, model-run tests of the estimator. The last row was found while comparing one area with ten for X13.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| X13 | An unmetered tie tripped with stuck statuses. It stayed closed, and the dead bus live. | Only the inferred flows inside an area were followed. | Each area follows its own end of a tie. The drop of another tie explains nothing by itself any more. |
| X24 | A load stopped. Both correct statuses were rejected for a scan period, with two alarms. | A mere doubt had the flag `conflict`. A later scan of the other end renewed the doubt. | The flag needs readings that refute a closed branch, or later flows on both sides of it. The first drop at either end dates the event. |
| | A load stopped behind a metered tie. One correct status stayed rejected without end. | Its area could not see the live bus beyond the tie. | Four flags of the tie's record say that its flow has ended, and what the idle branches beyond it lead to. |

**Failed attempt.** Flagging only a refuted report lost the conflict of a meshed line in `test_breakers.py`.

**Rejected design.** If each area detected the drop in the flow that the other publishes, a flow near the threshold would be doubted by one
and never explained by the other.

**Test.** `tests/estimation/test_ended_flows.py`.

**Cost.** A load that stops behind an unmetered tie now makes its breakers unknown until the next voltage reading, as inside an area.
A trip with stuck statuses that no reading tells from a stopped load has unknown breakers, but no `conflict`. A worker of 0.3.0 sends no flags,
so during an upgrade it explains nothing to its neighbours. The ties above a feeder that trips with stuck statuses are doubted too, as lines are
(seed 371022: coverage 0.962 for 0.996).

**A late voltage.** The doubt was only decided again for 13 s, so a later scan of the voltage never ended it. A stopped injection now
ends it for 73 s, which covers the longest scan period. Checkpoints and ties keep the drop of a doubted branch for as long.

**Left.** A voltage of the same scan as the drop may precede the event, so the breakers are unknown until the next one.
