# E651, E652: switch flows that missed a node's balance

**Found by** replays of `field_small.toml` with substations, and traced in an independent, model-run test. Both are in 0.5.0 too: the tests fail there, although its replay of seed 12 misses the trigger.

| ID | How it showed | Cause |
|---|---|---|
| E651 | Seed 12: a tie's bay missed the tie's flow by up to 0.7 MW or Mvar for 3 s. On a cluster, a tie tripped with a stuck status at its unmetered end, and 20 of 60 versions violated P11. | While the far end of an open tie is unknown, the estimate has a free flow at the open end. Another area has that flow, so the group took it for 0, and added it to the one flow that it derived as a remainder. |
| E652 | Seed 15: a generator in an opened ring missed its balance by 15.7 MW | The estimator doubted the bay of this second injection, which then had a different flow at each end. No single switch of a ring cuts it off, so none was doubted, and the flows on both sides were published. |

**Fix.** In `topology/flows.py`, an open tie whose branch another area has counts as an unknown outflow, as it does while it is closed, unless the component's sum is complete and checks it.
A component with a second injection whose bay is unknown has no switch flows.

**Wrong guess.** The first fix covered only a reported opening. An inferred one has the same free flow.

**Test.** All three cases of `tests/topology/test_balances.py`. The cluster's script has no violation in 59 versions. E652 was not shown on a cluster, and its test edits the reduced state.

**Cost.** With one such tie open and a second one or a shunt in the group, the flows of the switches between them stay unknown, as they are while the tie is closed.
