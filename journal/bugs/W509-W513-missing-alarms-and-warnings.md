# W509, W513: a missing contingency alarm, and results that outlived their grid

**Found by** an independent, model-run test.

**W509.** An outage took 24 busbar sections below their limit and a line to 105%, and three elements got no alarm, because alarms read rows that were cut to 20 violations.
A row now also lists further violations that raise an alarm, up to the limit of 100 alarms. The same mistake was one level up: only the first 2,000 rows were read, and now all pages are.
Listing every violation was rejected, since a run already holds 15 MB. Test: `tests/contingency/test_whole_equipment.py`.

**W513.** After a unit tripped, a bank was switched or a breaker became unknown, a finished run or order had no warning, because only known positions were compared.
`contingency/changes.py` now compares positions, taps, shunts and statuses, counts what is no longer known as changed, and names a unit without a status sensor whose bus's injection has changed by a quarter.
The first version also named the external grid whenever a load tripped. Gradual changes of load are covered only by the age. Test: `tests/whatif/test_worker.py`.
