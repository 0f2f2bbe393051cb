# B8: one (T, K) had another answer after a restore

**Found.** An independent, model-run test of storage. Past states within a gateway's silence of 5 s differed between a
cluster and its restored copy.

**Cause.** A cached summary supplied the claims of its whole block, while a scan of the log ended at T + 1 s and missed
the later batch that claims T.

**Fix.** Both paths now see every claim that can cover T; see [G14](G14-holes-after-replay.md). A summary splits the
claims that it joins into parts of at most 16 s. Summaries of another release are discarded.

**Test.** tests/history/test_claims.py compares raw, summarized and compacted storage.

**Cost.** As for G14.
