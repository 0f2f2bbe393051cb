# F505: N-1 from a model gave part of an external grid's power to the generators

**Found** by an independent, model-run comparison with pandapower: `secure` at 98.5% for 102.5%.

**Cause.** The base case came from a power flow with a distributed slack, in which an external grid weighs 100 GW. A unit of 4 GW took 4% of its import.
The test for the fix showed a second fault: two external grids shared the import equally, 65.8 MW each, where their angles give 78.2 and 53.4 MW.

**Fix.** With `prefer_external_grids`, only external grids balance their island, and several hold their angles, as they do after an outage.
It is not the default, because the simulator's traffic would change.

**Test.** `tests/contingency/test_model_base_case.py`. **Cost.** One more Newton solution for an island with several external grids.
