# W502, W512, K38: steps passed on positions and units that the version left open

**Found by** independent, model-run tests against pypowsybl's and pandapower's power flows.

**How it showed.** An isolation order passed and listed a busbar as lost, while a disconnector without a sensor kept it at 1.026 pu (W502). An order that blacked out a town
passed on a unit of unknown status that was offline (W512). Orders also passed on outdated crew reports, and listed a tie to a neighbouring grid as lost (W503).

**Cause.** The check reversed each nearby unknown end alone, then all together, and compared only the lost buses *with an injection*. It never read the units' statuses,
and took a crew report for a fact.

**Options.**

| Option | Result |
|---|---|
| Compare all lost and restored buses, and keep the trials | Not built: it ends the three scripts, but not K38, where two switches matter only in opposite positions. Enumeration is exponential. |
| Bound connectivity by two graphs, with every uncertain end open and with each closed | Chosen. Four labellings for each step, and no limit on the number of switches. |
| Warn of every unit of unknown status near a changed flow | Two correct orders on case14 and case39 then warned, because a unit that shares its bus with a load is nearly always unknown. Dropped. |
| Repeat the order with those units offline, and online | Chosen. It warns only if a step gains a problem, and costs up to two more passes. A unit in the separated part warns without that. |

The bounds run on the model's own rows, because merging contracts the switches that crews have reported. A known energization counts as evidence until a step may
have removed its supply; without that, every step behind an unknown breaker warned.

**What the oracle found in the fix.** `tests/contingency/test_uncertain_orders.py` draws positions, up to five unknown or reported switches, a unit's status and eight
steps, and enumerates the open states with a graph of its own.

| Code | Seeds | Orders with a wrong `pass` |
|---|---|---|
| 0.5.0 | 400 from 1000 | 212 |
| First fix, which passed its 120 test seeds | 1,600 from 1000 | 36 |
| With simulated protection as uncertain | The same, and 800 from 5000 that nobody had seen | 0; 5,727 steps passed |

In the traced ones of the 36, an earlier step had no solution, simulated protection disconnected a part, and later steps passed as dead switching. What protection
opens or stops is now uncertain. A wrong guess on the way: that a noticeable flow change finds every relevant unit. With a high rating none was noticeable, and a unit that
regulates hides the voltage change, so the switch's own buses count too.

**Cost.** A step that depends on a crew report now warns. **Open:** flows are simulated only for the assumed positions, and statuses only all offline and all online.
