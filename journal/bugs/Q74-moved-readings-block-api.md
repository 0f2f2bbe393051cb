# Q74: a page of a moved gateway's readings blocked the API node

**Found by** an independent, model-run test of the core.

**Symptom.** The p99 age of another person's versions rose from 202 to 447 ms.

**Cause.** Three calls of `np.unique(axis=0)` on 100,000 rows ran on the event loop.

**Fix.** Two calls of `np.lexsort` run in a thread.

**Test.** `test_other_tasks_run_while_a_page_is_deduplicated`.

**Cost.** None.

**Rerun.** In the original case, the p99 age was 206 ms before the pages and 225 ms during them.
