# Switching orders

A what-if applies all actions at once. An order that opened a bay's old disconnector before it closed the new one broke 77 MW and dropped a load, and was reported as "0.0 MW lost".

An order is now a what-if job whose steps each run the first step of a cascade on one case. It shares the queue, the storage, cancellation and all rules.

| Question | Tried or considered | Chosen |
|---|---|---|
| Does a disconnector switch current? | Its flow alone: a correct transfer opens one that carries 61 MVA, beside a parallel path | The topology first: no path of closed switches, and equipment on both sides. Then the flow decides between a failure and a warning. |
| Does a step depend on an unknown position? | A variant of the whole order for each: a step with a coupler renews the structure, at about 0.15 s on 38,000 buses. Listing all in the substation: a switch without a sensor would always warn. | Only the connections are evaluated again, for each nearby unknown end and for all together. The two extremes alone miss a coupler whose load is also cut off in the all-open case. |
| Where does balancing start? | From the step before: opening and closing one breaker left units elsewhere at other outputs, and two new overvoltages on case14 | From the version's outputs, with N-1's finer tolerances |
| Stop at the first failure? | | No: the later steps show whether the order recovers |

The angle across a line's breaker is taken at the line's open end, not at the far bus, so it includes the charging current's rise and a transformer's shift.

An independent test set case9's three units to 750 MW for 315 MW of load, and the steps that caused the surplus passed, because balancing curtailed it silently. Curtailment now counts as lost generation.

Not tested: real utilities' orders, and layouts other than the simulator's double busbar. Two unknown positions that matter only in opposite directions are not found.
