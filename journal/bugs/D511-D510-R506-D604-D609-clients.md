# D511, D510, R506, D604, D609: clients that followed the wrong centre, grew, or did not spool

**Found.** Two independent, model-run tests, and a design review (R506).

| ID | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| D511 | After `centre unpair`, the former centre got all of 100 events | The replicas saved under another profile stayed as fallbacks | They are dropped | tests/centres/test_gateway_pair.py |
| D510 | A subscription stayed at the centre where its area was stale | Only whole grids were compared | Centres rank by the subscriptions' areas, worst first, and then by the grid. That is one order, so two subscriptions cannot alternate. | tests/centres/test_centre_choice.py |
| R506 | A gateway grew by 350 MB a day while the cluster lacked one of its sensors | Each held batch kept an object | Whole segments of them leave the memory, count against `max_backlog_bytes`, and no longer hold up the other centre's trimming | tests/centres/test_gateway_pair.py |
| D604 | While DNS did not answer, a crash lost 15 to 22 s of readings | Spool writes queued behind name lookups in the default thread pool | The spool has its own pool, and a write needs one call of it instead of two | tests/ingest/test_slow_spool_disk.py |
| D609 | `drain` and `close` sent nothing that was queued for `on_flush` | They flushed only if the buffer had readings | They also flush with that callback | tests/ingest/test_client_arrays.py |

D604 may be the cause of K16, which the same test could not reproduce in 62 crashes. After the fix its crash lost at most 1.0 s.

**Cost.** A gateway whose new profile names only unreachable nodes no longer finds its shard through the old ones. A comparison of centres takes one request more for each subscription with areas.
Held segments are replayed whole, with the batches in them that were already acknowledged.

**Open.** A gateway of 0.5.0 that has already moved to the former centre has saved that as its shard; delete its `addresses.json`. Only the cluster's identity in the profile and the Welcome would find that.
