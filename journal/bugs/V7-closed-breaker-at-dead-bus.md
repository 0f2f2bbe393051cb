# V7: A closed breaker at a dead bus was published as open

**Found by** an independent, model-run test of the live estimate. A bus without a voltage sensor lost its supply at the far
end of a line. Its own breaker was `open, inferred, conflict` without end.

**Cause.** The search started an unmeasured voltage at 1 pu and stayed in that mode of its prior. Only an open breaker then
explained the missing charging power.

**Fix.** `estimation/explanations/energization.py` finds the parts in which no reading shows a voltage or a power. A search
starts them at 0, and missing charging power refutes no position there.

**Failed attempts.**

- The first test opened a spur and passed on the old code. The fault needs a search after the bus has died.

**Test.** `tests/estimation/test_dead_buses.py`.

**Cost.** The breaker is unknown, as at a dead bus with a voltage sensor, because nothing can confirm it. Speed: not
measured.
