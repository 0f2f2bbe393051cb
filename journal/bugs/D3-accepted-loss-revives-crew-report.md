# An accepted loss brought a withdrawn crew report back

- **Found by:** an independent, model-run test of retention and S3.
- **How it showed:** With the withdrawal's segment given up, a closed breaker with 37.2 MW was published as open.
- **Cause:** A withdrawal is only a newer entry, and the table's rebuild trusted every older one.
- **Fix:** If the lost entries can hold an override, both commands log a withdrawal for each of the shard's crew reports that is not newer, and name
  it. Suppressions stay and are named, because ending one would trust a bad sensor. The live table is rebuilt at the acceptance, so that it agrees
  with a restarted one.
- **Test:** `test_a_lost_withdrawal_does_not_revive_its_crew_report` and the two tests after it in `tests/archive/test_loss.py`.
- **Cost:** Operators have to enter the reports that still hold again.
