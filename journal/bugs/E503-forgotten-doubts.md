# E503 to E510, E515: a doubt was forgotten or never raised, and evidence had the wrong age

**Found by** an independent, model-run test on clusters, each with one field fault or slow scans.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| E503 | An inferred position had the age 0, with a flow that was 17 s old | It had the age of other bays' statuses | It has that of its terminal's meter, or of the group's oldest power reading |
| E504 | Switching in another bay revived a refuted `open` for 8 s | The time allowed for a flow to end began at any change in the group | It begins at an opening that borders the component |
| E505 | Operating a disconnector ended the doubt about a stuck breaker | Any opening of the bay cleared the remembered injection | After 2.35 s without a status, only the bay's breakers or the power's return end it |
| E506 | A restart beside an offline gateway ended that doubt | The memory was rebuilt from a reason that silence replaces | The checkpoint's section `INJECTIONS` has what the state does not show |
| E507 | With statuses of two gateways, no switch was checked | Such nodes were in no group | They form a group that is always expanded, as do those with several base voltages or no section |
| E508 | An expanded group never doubted its second feeder | The check existed twice, and one copy omitted satellites | `judge_injection` serves every injection in both forms |
| E509 | Replayed flows never tested the report of a bay's breaker | It watched its two nodes, which have no meter | A switch's report watches its voltage level, as a branch end's watches its bus |
| E510 | A silent gateway's tap stayed observed for 3.8 s | Settings had a fixed limit of 4 s | They are withheld with the gateway's status, as positions are: after 0.8 s in the script |
| E515 | A tripped bank stayed `closed` and live | The estimator explained it as a shunt's size, which doubted no switch | A size or step that permits "off" counts as an ended injection |

**Considered.** Latching every doubted switch of the bay would leave its disconnectors unknown after a late but correct status of the breaker, and the feeder
without its `loss_of_supply` alarm. A disconnector cannot interrupt a load, so only the other switches are latched.

**Test.** `tests/topology/test_stuck_breakers.py`, and `test_a_silent_gateways_settings_are_withheld_with_its_positions`. Each ID has a case that fails on 0.5.0, and its cluster script holds.

**Cost.** The breaker of a second injection is now doubted when that injection stops by itself, as the first one's already was. A late reading anywhere in
the voltage level withholds a switch's crew report until its review. The section takes 20 bytes for each doubted, dead or silent injection; 0.5.0 ignores it.
`benchmarks.measure_substations` (4,750 buses, every switch with a status, two alternating runs on shared cores) took 7.2 and 6.8 ms in `expand_state`, against 11.9 and 8.6 ms on 0.5.0;
its bus-branch reference differed by a fifth too, so that shows no slowdown, and no gain. Building the tables of all switchyards later raised the start's `SwitchGroups` from about 50 to 101 ms, in one run on busier cores.
