# E6: Unreported events under slow scans

Partly fixed. **Found by** the generated instances.

| Seed | Cause | Fix |
|---|---|---|
| 200535: 94 ± 20 Mvar for -29 | An unreported shunt step fitted as a change of the load. The sigma of an injection covered its shunt only without a reading, not with a discounted one. | It covers the share that the flows decide (`explanations/protection.py`). |
| 201052, while tracing it | A step's interval was clipped to 13 s before the present. Its event fell out of it, and the same event was fitted again, up to four times. | The interval is clipped relative to its own end (`explanations/verdicts.py`). |

**Wrong guess.** The repeated events did not cause the false value of 201052, which remains.

**Tests.** `tests/estimation/test_unreported_trips.py` and `test_alignment.py`.

**Cost.** A wider sigma for a discounted reactive injection at a bus with a shunt, near a disturbance.

**Still open.** In 200916, 201052, 201563 and 350112 a load has stepped over 5 s ago, and its meter has not been scanned since. Newer readings
show that by under 4 sigma in 200916, and none nearby is newer in 201563. No pair of true states was constructed, so they do not count
as undecidable. In 200153 a generator trip fits as a step of the next bus's load for 1.1 s. A joint fit of events is still untried.
