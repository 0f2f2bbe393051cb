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

## The other replays

Values that were false for over 1 s in `field_small.toml` with substations, at an interval of 200 ms. Seeds 6, 7, 8 and 12 had none on either side, and 0.5.0 crashes on seed 15.

| Seed | 1 | 2 | 3 | 4 | 5 | 9 | 10 | 11 | 13 | 14 | 16 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.5.0 | 1 | 7 | 4 | 2 | 15 | 17 | 0 | 2 | 0 | 5 | 13 |
| During this test | 1 | 0 | 0 | 0 | 27 | 15 | 14 | 1 | 3 | 7 | 26 |

- Seed 16 was a regression: after a rebuild, every gateway looked newly started, which ended the dispute about a frozen one. With the rule that a start ends no dispute, it has 11. Seeds 5, 11 and 14 then have 27, 2 and 7.
- Seed 10 depends on timing: at 190 and 210 ms, 0.5.0 has 17 and 3, and this release none.
- Seed 5 has the same event on both sides, an unchecked meter that reads 423 MW for 0.4, and ten reactive powers now count too. In the other two values, a load that the model lacks is shown as
  the flow of a line without statuses, for 1.2 s instead of one version. That is open.
- Seeds 11, 13 and 14 were not traced to a cause. In seed 11, the end of a tripped line is shown live for 2.2 s, which 0.5.0 does not do.
- The random substations 23349 and 23701 of [W505](W505-outages-without-proof.md#measurements) show the same nodes as de-energized on 0.5.0. Each has a stuck `open` on an unmetered load beside an unmetered generator.
