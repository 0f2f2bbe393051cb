# K2: a client that read a large response steadily was disconnected

**Found by** an independent, model-run test of the clients. At 4 Mbit/s, 11 of 16 MB arrived.

**Cause.** The timeout of 15 s applied to one write, and most routes write their body at once.

**Fix.** The check of [L4](L4-stalled-json-reader.md) replaces it. It measures progress, in the kernel's queue too.

**Test.** `test_client_that_reads_steadily_gets_the_whole_response` in tests/api/test_slow_clients.py.

**Cost.** None known.
