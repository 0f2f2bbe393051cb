# W7: a slack generator without max_p_mw had no reserve

**Found by** an independent, model-run test of what-ifs against pandapower. Losing a 40 MW unit shed 40 MW.

**Cause.** A missing capacity became the scheduled output, which is 0 for a slack.

**Fix.** A pandapower `gen` without `max_p_mw` has its `sn_mva`, and a slack without either is an external grid. For other units the result
says that they have no reserve above their schedule.

**Test.** `test_slack_generator_without_max_p_has_a_reserve` in tests/whatif/test_published_grid.py.

**Cost.** Such a model must be imported again.
