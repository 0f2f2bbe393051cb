# K7: listing a large gateway's sensors stopped every subscription

**Found by** an independent, model-run test of the clients. With 60,000 sensors, another person got no version for 4 s.

**Cause.** Each sensor took about 60 us of NumPy calls, all in one step of the event loop, and CPU shares act only between steps.

**Fix.** Sensors are described by columns, 2,000 in a step.

**Test.** `test_listing_the_sensors_of_a_large_gateway_does_not_block_the_event_loop` in tests/api/test_slow_clients.py.

**Cost.** None known.
