# Q1: a clock correction revived withdrawn crew reports, and dropped confirmed ones

**Found by** an independent, model-run test of the core. The fix of [C6](C6-corrected-clock-stopped-estimate.md) exposed it.

**Cause.** Overrides apply from their creation time. Those that were written while the clock was ahead lay in the future after the
correction, and took effect again when the clock reached them.

**Fix.** Before the as-of time goes back, the sequencer logs each target's newest override again with the present time, and then
cancels the wrongly dated ones. Refusing the correction instead would have stopped the estimate. Writes are refused while the head
or the target's newest override is ahead of the clock, which also covers a clock that is behind, and steps below 10 s. Listings include
overrides that are dated later. The leader also looks for such overrides every 10 s, in case no version had the wrong time.

**Same mistake.**

- A shelving from the wrong period lasted longer by the clock's error. Shelvings do not record their start, so the correction
  shortens all of them: an alarm may return early, never late.
- The check for good readings began 5 s ahead of the clock. A clock that was set back during an outage passed it as it approached the last
  readings, and showed them as current. The head's cuts, which hold no live readings, are now searched from 8 s before the clock.
- Alarm timers treat a step back as a gap, and revocations are ordered by generation. Neither needed a change.

**Also fixed.** A repeated request got status 200 if its first attempt had claimed the target, had never been logged, and had been
replaced over 20 s later. The writer now looks for it in the log.

**Test.** `tests/cluster/test_clock_correction.py`, `test_a_cancelled_override_replaces_nothing_in_any_order_of_arrival`,
`test_a_clock_correction_does_not_prolong_a_shelving`, `test_a_repeated_request_that_was_never_logged_is_not_confirmed`.

**Cost.** An optional field in the override record, which log nodes of 0.3.0 ignore. Log nodes keep 7 days of replaced overrides in
memory, and a write lists twice. A moved override has a new `created_at`. After a wrong period of under 8 s, the correction waits for the
rest of that time.
