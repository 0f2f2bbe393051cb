# R11: the documented upgrade stopped nodes that run without a supervisor

**Found.** An independent, model-run test of the operator's tools. With workers started as `gridtwin node`, there was no
version for 200 s, until the test ended.

**Cause.** A 0.3.0 process lacks the fix of M8, so it exits when asked to restart. The upgrade steps omitted that.

**Fix.** The steps now say to start such a node again. The process that exits is the released one, so no change to
0.4.0 reaches it, and `cluster restart` cannot start a process on another machine.

**Test.** None for the text. M8's test covers nodes of 0.4.0.

**Cost.** One manual step for such nodes.
