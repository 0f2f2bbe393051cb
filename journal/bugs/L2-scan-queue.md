# L2: abandoned requests for readings queued without bound

**Found by** an independent, model-run test of the API's limits. Memory grew, and the person's later reads got no answer.

**Cause.** The lock for a person's scans had no limit, and handlers outlived their connections.

**Fix.** A waiting request ends with its connection, as in [S17](S17-abandoned-scans.md). Beyond 256 per person there is a retry signal.

**Test.** The two tests of scans in tests/api/test_slow_clients.py.

**Cost.** Each waiting scan looks at its connection ten times a second.
