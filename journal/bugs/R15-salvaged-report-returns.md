# R15: an accepted loss brought a withdrawn crew report back

**Found.** An independent, model-run test of the operator's tools. Two disks were lost, and the third had two damaged records.
The closed breaker was then published as open.

**Cause.** Since [R6](R6-accepted-loss-took-open-segment.md), intact records behind a damaged one are salvaged after
the tombstone. The search for reports whose end may be lost read only the store.

**Fix.** It also takes the intact overrides in every member's damaged files, before any tombstone is installed.

**Test.** tests/archive/test_loss.py, `test_a_crew_report_that_is_salvaged_after_the_loss_of_its_withdrawal_is_withdrawn`.

**Cost.** The command reads the damaged files once more for each member.
