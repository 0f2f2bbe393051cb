# W10: the base offset broke the power balance

**Found by** an independent, model-run test of what-ifs against pandapower. The only line to a load of 200 MW delivered 184.6.

**Cause.** The offsets form a loop flow. That of a lost branch was dropped, and the others stayed.

**Fix.** The offsets of open branches are injected at their buses, so the remaining branches carry them. Flows and relays use the same sums.

**Test.** `test_offsets_keep_the_power_balance_after_an_outage` in tests/whatif/test_published_grid.py.

**Cost.** One sum over the open branches per power flow; not measured.
