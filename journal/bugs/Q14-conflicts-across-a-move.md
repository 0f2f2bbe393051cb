# Q14: conflicts of a moved gateway were not reported

**Found by** an independent, model-run test of the core. `/v1/readings` listed two values of one identity without `is_conflict`.

**Cause.** A moved gateway has a new key, and each shard compared only the values of one key.

**Fix.** The API node compares the values under all of the gateway's keys, also across the ends of a page.

**Test.** `test_a_reading_that_a_moved_gateway_sends_again_counts_once`.

**Cost.** One more request for each page, but the last, of a moved gateway.

## Past states

**Cause.** The old shard acknowledges readings for about 0.3 s after the activation's as-of time. Past states of that time read only the new key, so they
lacked those readings, and trusted a second value.

**Fix.** A copy cannot precede the acknowledgement, because the change may be abandoned. So each replica of the old shard, once it has activated the
model and closed the gateway's connections, forwards the readings from 5 s before the activation on to the new key, and retries until they are durable.
Copies count once, and carry no claims. A lookup in the old shard for each new batch was rejected: live ingest would depend on two shards.
The first attempt forwarded empty batches, because `encode_batch` leaves `reading_count` to the log node.

**Test.** `test_a_past_state_after_the_move_has_the_readings_and_conflicts_of_the_earlier_key`.

**Cost.** Three copies of about 5 s of each moved gateway's readings.

## A crash before the forwarding

**Cause.** The progress was not durable. If all three replicas crashed at the activation, past states of that time lacked the gateway's readings.

**Fix.** A log node records the activation up to which it has forwarded. At its start, it repeats the forwarding for later moves, up to 60 s after each.
A forwarding that a later model change overtook was refused for ever, by reading; each attempt now names the active model.

**Test.** tests/rollout/test_forwarding_after_crash.py.

**Cost.** The file `forwarded.json` on each log node. After such a start, the node loads the earlier model and scans up to 76 s of its log in the background.

Slowly scanned readings last longer than 5 s, so the forwarding starts at the model's greatest reading age. tests/ingest/test_forwarding.py tests that, and the retry.

## Other interruptions

Found by reading, and shown in tests/rollout/test_move_recovery.py, not on a cluster.

- A rebuild of the tables cancelled the forwarding, which was then recorded as finished. It is now repeated from the log, as it is if the table may have lacked statuses.
- After a second move, readings reached only the intermediate key, and marks none. Both now go to every later key.
- A restored node has no `forwarded.json`, and repeated nothing. It now repeats the moves of the 60 s up to the newest activation.
