# N1: a worker cut off from its peers stopped every version

**Found by** an independent, model-run check of the core under link faults. Its healthy peers were quarantined in turn, for the whole of a
20 s cut.

**Cause.** For a cycle of waits, the sequencer always blamed the receiver at the end of a chain that starts at the first worker, which is
never that worker.

**Fix.** Of the two ends of the lost message, it blames the one that was involved in the previous failures, or else the one that more
workers wait for.

**Test.** `test_versions_continue_while_the_first_worker_reaches_no_other_worker` in tests/versions/test_partial_partitions.py.

**Cost.** None known. The first guess can still be wrong, which costs one more attempt.
