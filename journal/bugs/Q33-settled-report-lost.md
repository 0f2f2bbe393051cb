# Q33: a settled crew report is lost at a restart and in past states

**Found.** An independent, model-run test of the core fixes.
A breaker with one suppressed and one silent sensor became unknown.

**Cause.** Since 674b9a6, the settlement depends on a reading that only the running table has.

**Fix, test and cost.** Those of [Q32](Q32-resend-settles-dispute.md). The records name their sensors, so only one that differs must be
suppressed.
