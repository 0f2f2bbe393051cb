# Cluster clock

## Problem

No single wrong clock may make a version look current or stale, or mark good readings as future ones (P2, P7). A node
that judges by its own clock, 10 s slow, marks every reading, while a resend to another node is unmarked.

## Options (compared on paper; only the last was built)

| Option | Why not |
|---|---|
| Trust NTP | One misconfigured machine breaks the promise |
| Take the time from the sequencer | Its clock is a single clock, and ingest would depend on it |
| Median of all nodes | 1,000 nodes would need a million connections |
| Median of the first five nodes | They can share a machine, and so a clock |
| Median of five failure domains, as an offset to the local monotonic clock | Chosen |

## Details that mattered

- The time is the monotonic clock plus an offset, so a step of the local wall clock has no effect even between polls.
- The usual estimate, the midpoint of a round trip, is wrong by up to half of it, and a node that compiles a kernel
  answers late by a second. A reply only proves that the offset lies in an interval. We keep the previous estimate and
  clamp it into that interval. A slow reply then adds no error, and a correct local clock is never adjusted. After a wrong start
  the error is at most the fastest one-way delay seen.
- The median of two clocks is one of them. Two count only if they agree within 1 s, which still lets two of three
  machines restart after a power loss. A starting node's role waits for that; a running node keeps its offset.
- If fewer than three of the five answer, the next five are asked, up to twenty.
- The poll interval grows from 1 s to 10 s with the cluster, so that a source serves about 100 requests per second.
- The clock is not forced to be non-decreasing: after a majority corrected an error of an hour, it would stand still
  for an hour. The sequencer enforces that as-of times never decrease.

With one machine there is one clock, and no vote can expose it.
