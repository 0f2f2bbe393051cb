# D612, D652, D653, D654, D607, D505: busy devices were unknown, and old answers counted

**Found by** a model-run test of [D501's fix](D501-D503-D602-D607-queued-values-got-new-times.md) against lib60870. D607 and D505 are what that fix and [D505's](D504-D505-D509-D606-D608-buffered-events.md) had left.

| ID | Cause | Fix |
|---|---|---|
| D612, D652 | An event that could not be ordered after a poll voided its point, even if it differed only by noise. With deadbands nothing proves the queue empty, so that was most events. | Each point tracks its median change. Within 5 times that, the present value stays until it is 2.4 s old, which is what a device without events gives. The event is stored, and never becomes the present value. A poll that is as near to a recent timed event is not stored, so the next events need no order against it. |
| D653 | An answer without a termination counted as still queued | It is complete at the timeout, if the station has terminated none on this connection and it has at least as many values as the last |
| D654 | The reading that ends a buffered value also fell between close events | A successor within 3 s moves that reading, while it is not flushed |
| D607 | An answer does not name its request | `iec104_answers.py` counts each station's unanswered requests, across connections. That many answers are discarded, and the request is repeated at once. A connection that starts with queued messages adds one, for an earlier process. |
| D505 | The verdict on a fast clock was only in memory | It is in a file beside the spools |

## Measured

The share of 30 s in which seven analog points of lib60870 had a good newest reading, in one run each beside other load. "Before" is from [D651](D651-coarse-backlog-renewed-its-proof.md).

| Events a second | Times | Deadband | Other | Before | After |
|---|---|---|---|---|---|
| 5, 12, 25 | No | Yes | | 90%, 80%, 49% | 100%, 99.8%, 99.3% |
| 1, 5 | No | Yes | Round trip 0.7 s | 99%, 90% | 98%, 99% |
| 8 | No | No | Round trip 0.7 s | 82% | 99.7% |
| 40 | No | No | Cyclic, and in no poll | 31% | 35% |
| 40 | No | No | Coarse steps | 81% | 80% |
| 40 | Yes | Yes | Round trip 0.1 s; a clock 0.5 s behind; whole seconds | 95%; 77%; 58% | 99%; 100%; 83%* |
| 8 | Yes | Yes | Round trip 0.7 s | 61% | 70%*; 0.5.0 had 72% |
| 40 | Yes | No | No termination; the breakers | 0% | 100% |

\* An event was still compared with a poll that had not been stored. With that corrected, a run of six cases gave 100% for the three busy timed ones, and 76% at the long round trip, where 0.5.0 had 79%.
In a run on starved cores, at a load average of 90, 0.5.0 had 0 to 89% and this code 0 to 90%, in 11 of 17 cases over 5 points less.

**The simulation** now keeps a device's queued answers across connections. Of 100 new IEC 104 schedules, the old code failed 2, and the new code none. One of the two was traced, so both are now regression tests.

## Failures and rejected options

- Counting only the requests of earlier connections failed one schedule: an old answer ended the wait for an overdue one, which then passed for the next, 45 s late. The count now covers both.
- Treating a discarded answer as events, like a late one (on paper): the repeated answer would match it, which is a false proof of an empty queue.
- Waiting for an empty queue after a reconnection (on paper): nearly every outage leaves a request unanswered, so a busy link would have no breakers for 60 s.
- Letting any timed event follow the last one failed a DNP3 schedule: a poll that repeats a position is not stored, although it is newer. It now applies only to analog values.
- Quality 64 for the tolerated events: the client voids the present value for such a reading with an old time. They have quality 2.
- Flushing D654's end later (on paper): until then, a past state could use the value without limit.

**Tests.** `tests/connectors/test_rules.py`, `test_iec104.py`, `test_simulation.py` and `test_service.py`. The reproductions of D501, D503, D504, D505, D607 and D651 held on the final code, in one run each.

**Cost.** One more interrogation after most reconnections. A polled value can stay for 2.4 s, plus a tick, beside events that are within 5 median changes of it. A point takes 32 more bytes. CPU time was not measured.

## Open

- D612: values that recur are steps, not noise, and a value that no poll contains has nothing to stay. Both still need a proof of an empty queue.
- D654: a backlog that spans flushes keeps a hole at some multiples of 3 s.
- D505: a backlog from a clock that the gateway has never seen fast. Its readings would have to be retracted.
- D501: a queue that is sent with pauses over 0.15 s gives the same bytes at the same times as a healthy device that reports those changes as they happen, up to the next poll.
  Requiring a silence longer than the shortest gap seen would withhold the events of every device with a fixed scan cycle, so it was not built.
