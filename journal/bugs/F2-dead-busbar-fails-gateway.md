# F2: The correct zeros of a dead busbar counted as a failed gateway

**Found by** an independent, model-run test of files and `gridtwin estimate`. After a busbar trip with meters that clamp to
0, the bus and its open breakers were unknown, and nine correct sensors rejected.

**Cause.** Four exact zeros made a gateway's failure a part of every explanation, whatever the other gateways showed.

**Fix.** A zero is no sign of failure on a branch that another gateway shows open, or at a bus that only such branches could
supply. A gateway that restarts with zeros and open statuses has no such witness, and is still distrusted.

**Failed attempts.**

- Readings from before the opening kept a slowly scanned part from counting as dead. They no longer count.

**Test.** `tests/estimation/test_dead_buses.py`.

**Cost.** Not measured. If both gateways of the opened branch send only zeros, neither is a witness, and both are still
distrusted.
