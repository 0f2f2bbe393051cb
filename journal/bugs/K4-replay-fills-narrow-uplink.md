# K4: replay on a narrow uplink delayed the gateway's live readings

**Found.** An independent, model-run test of the clients. At 128 kbit/s with a queue of 1 s, live acknowledgements took
up to 16 s, and the gateway's voltages were not observed in 11 to 15% of a minute.

**Cause.** The client wrote each credit, at least 80 kB, at once. The node's rate control sees only its own commit
delay.

**Fix.** A window limits the replay bytes in flight. It starts at 1 KiB, doubles in each round trip, and shrinks while
the kernel's TCP round trip of either connection is over 80 ms above its shortest. Unused credit waits for
acknowledgements. In the same scenario, voltages were observed in every sample and replay used 71% of the link (one
run).

**Rejected.** The delay of live acknowledgements as the signal: it includes a loaded node's time, and would throttle
replay on links that are free.

**Test.** tests/ingest/test_client.py, `test_a_queue_on_the_uplink_keeps_the_replay_in_flight_small`.

**Cost.** About ten round trips pass before a fast link is fully used; the effect on a storm's replay is not measured.
Only Linux gives the signal, and not through a TCP tunnel that ends on the gateway.
