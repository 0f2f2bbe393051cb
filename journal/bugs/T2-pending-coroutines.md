# T2: the protocol simulation left coroutines pending

**Found by** a review of the test suite's output: up to 300 "Event loop is closed" errors per run, which hid real ones.

**Cause.** `run_simulation` closed its loop with every node's tasks suspended. The garbage collector finalized them during a later test, and their
`finally` blocks used the closed loop. A warning filter hid only those that happened to be collected within the same module.

**Fix.** The loop keeps every task and process, crashed ones too. At the end it stops the stores, so that the record cannot change, resumes all other
processes and cancels until no task is left. The filter is gone. Cancelling alone would not end: a paused or crashed process defers its callbacks.

**Test.** `test_simulation_leaves_no_suspended_coroutine` in tests/versions/test_protocol_simulation.py. **Cost.** None in the product.
