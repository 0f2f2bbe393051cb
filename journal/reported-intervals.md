# Reported intervals instead of sequence numbers

## Problem

An on-change breaker is silent for hours, so its position can be trusted only through its gateway: the gateway has
reported up to a recent event time, and no report since was lost. The log is a set without an order. Three replicas see
a gateway's batches in three orders, a history query in a fourth, and replay delivers old batches after new ones.

## Options

| Option | Result |
|---|---|
| A gateway is heard when its bytes arrive | Refuted on paper. A gateway that replays in order makes its four-hour-old `closed` observed. |
| A boot ID and a status sequence number in each batch (the starting design) | Not built. A gap is a missing number, so the table needs the set of numbers per boot, the event time of each (a gap matters only if it is after the report and before the as-of time), and an order between boots. A reading that is resent in another batch needs its original number. |
| Intervals that start at the last status report | Not built. A lost heartbeat would leave no gap, but the caller must say which batches hold a report, and a wrong answer hides a gap. The client never loses heartbeats, so there is no gain. |
| **Each batch claims (from, until]** | Chosen. The state is a union of intervals, which is commutative and idempotent. A reboot is a gap like any other, and the same list gives operators the gaps in event time. It costs 16 bytes per batch. |

Three cases made a claim false without anybody lying, and each has a test:

- A flush that is split into several batches. If only the last part claimed the interval, losing the first would go
  unnoticed. Every part now claims at least one microsecond.
- A log node drops an invalid on-change report, or marks it as future. The node then also clears the batch's claim.
- The client repeats `closed` at time t, and the application then reports `open` with an event time just before t.
  The repetition would win for 9 s. Such a report now triggers another repetition at once.

A known gap voids even a report that is under 5 s old. That is stricter than the label needs, but the gap says that a
change may have been lost, and the estimator can still infer the position from flows.

## Cost

The table keeps 32 disjoint intervals per gateway, so beyond that the result depends on arrival order, always towards a
gap. A clock that is set back across a reboot by more than the reboot takes hides that gap; a boot ID would not. The
positions that a gateway reports on starting bound the damage to the size of the step.

## Found in review

The client sends readings that are over 5 s old, or from the future, apart from the batch that claims the present. Both
cases could confirm an old position: a change that a stalled process flushed late, and a change with a wrong timestamp.
The first now triggers a repetition of the positions, and the second opens a gap.
