# X505: what-ifs on a node-breaker grid took a node over 2 GiB

**Found by** an independent, model-run test with 90 what-ifs at once.

**Cause.** The node planned its concurrency from typical sizes. The N-1 child's size depends on its own version, and ranged from 570 to 1,000 MiB; the node never returned freed memory.

**Fix.** While a job runs, the node measures both processes. Over 1,800 MiB it trims its heap, and then ends the child, whose share runs again later.

**Cost.** The N-1 result ages during such a burst. Lower planned sizes would have ended the child for every job. [The figures](../node-breaker-memory.md#what-if-nodes).

**Rerun.** In one run of that case at a455a6c8 on a quiet machine, the largest what-if node had 1,798 MiB.

**Test.** `test_child_that_fits_the_plan_ends_once_the_measured_memory_exceeds_the_budget` in tests/whatif/test_memory.py.
