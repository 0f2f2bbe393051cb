# S17: scans went on after their clients had left

**Found by** a run on separate machines, and then an independent, model-run test of the core. Two abandoned digests blocked all reads of a
replica for over 90 s.

**Cause.** Neither the API node nor the RPC layer told a handler that its caller had gone. A hedged scan also ran to its end on the replica
that lost.

**Fix.** The API node ends a scan when its connection closes. An RPC client sends `CancelRequest` for a `CancellableRequest` that is
cancelled or times out, and a server also cancels such handlers when the connection closes. The scan's thread stops at its next entry.

**Rejected or failed.** aiohttp's `handler_cancellation`, or cancelling every RPC handler, would also interrupt writes and work that
requests share.

**Test.** `test_scan_ends_when_its_caller_has_gone` in tests/protocol/test_rpc.py and `test_scan_ends_when_its_client_disconnects` in
tests/api/test_slow_clients.py.

**Cost.** One new RPC notification, which older nodes ignore. A client that closes only its sending direction loses its scan.
