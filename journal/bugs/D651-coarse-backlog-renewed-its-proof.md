# D651: a backlog of coarse values renewed the proof of an empty queue

**Found.** An independent, model-run test of D501's fix, against lib60870 without time tags. Seven analog values toggled in their last step, and their events outgrew a link with a round trip of 0.2 s.
In 3 of 7 runs, a breaker's operation and its flows were stored as good over 5 s after they had ended, and live versions showed the closed breaker as observed open.

**Cause.** An event that equals a polled value within 0.5 s renewed a proof, even if its point's values recur. With two or three levels an old event nearly always does, so one true proof
could last as long as the backlog. By reading, four coarse values that equalled their last events by chance also gave a first proof.

**Fix.** Each point counts how many of its changes return to the previous value, which estimates the probability of a match by chance. A match after the poll counts only while that probability,
times the events since the poll, is at most 0.25. A value whose probability is above 0.25 counts a quarter towards the four that a comparison needs.

**Test.** test_rules.py `test_a_backlog_of_coarse_values_neither_renews_a_proof_nor_gives_one` failed with 2, 3 and 6 levels. On the real system the proof now ends within about 4 s of the overload's start.

**Cost.** A link that is never silent, with only a few coarse values without times, can lack a proof although it has no queue: see the last row below. Its polls and events look like those of a backlog.

## Healthy devices

The share of 30 s in which seven analog points of lib60870 had a good newest reading, in one run each on a busy machine, with events at random times. With a deadband, each poll is fresher than the events.
In 0.5.0 it was at least 99.7%, except as noted. The rows with * are after this fix. opendnp3 had 100% with 40 events a second, also at a round trip of 0.7 s.

| Events a second | Times | Deadband | Other | Known |
|---|---|---|---|---|
| 5, 12, 25 | No | Yes | | 90%, 80%, 49% (D612) |
| 1, 5 | No | Yes | Round trip 0.7 s | 99%, 90% (D612) |
| 8 | No | No | Round trip 0.7 s | 82% (D612) |
| 40 | No | No | Cyclic, and in no poll | 31% (D612) |
| 40 | Yes | Yes | Round trip 0.1 s; a clock 0.5 s behind; whole seconds | 95%; 77%; 58% (D652) |
| 8 | Yes | Yes | Round trip 0.7 s | 61%; 52% in 0.5.0 |
| 40 | Yes | No | No termination of an interrogation | 100%, but breakers 0% (D653) |
| 40* | No | No | Floats, or steps of 0.08 to 0.13 sigma of the noise | 100% |
| 40* | No | No | Steps of 1.2 to 2 sigma of the noise | 81% |

**Tried for D652.** Taking the lowest event age also without a proof, once it has held for 120 s, raised 77% to 87% and 95% to 97%. It was not kept: it gains little, and can put an event
behind a poll that is up to 1 s newer.

**D654.** The reading that ends a buffered analog value is at the next multiple of 3 s, so it also falls between events that are closer than that. With events 2 s apart, 4 of 20 past states had an unknown flow.
