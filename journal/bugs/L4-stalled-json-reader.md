# L4: a client that read none of its JSON responses was not closed

**Found by** an independent, model-run test of the API's limits. It was still connected after 45 s.

**Cause.** Only the renderer and the WebSocket had a write timeout.

**Fix.** The listener watches every connection whose writes are paused, and aborts one whose unsent bytes have not fallen for 15 s.

**Test.** `test_client_that_reads_none_of_its_json_responses_is_disconnected` in tests/api/test_slow_clients.py.

**Cost.** One timer for each paused connection.
