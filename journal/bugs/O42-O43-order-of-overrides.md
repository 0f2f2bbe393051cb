# O42, O43: an earlier override of the partner replaced a later one

- **Found by:** model-run tests of two centres; both were known issues of 0.5.0.
- **How it showed:** A centre withdrew a lasting report, could not copy that, and was down for over 7 days; the partner's renewals brought the report back (O42). With different clocks, the write with the faster clock won (O43).
- **Cause:** The log forgets a record after 7 days, and a stopped centre renews no tombstone. A record that is dated ahead waits in the copier, where the writer did not see it.
- **Fix:** The metadata store keeps each target's last write without a time limit. Before a copied renewal is logged, a later write there is logged again as a tombstone.
  A write is refused while the node knows a record of the partner for that target with a later time, as a single cluster refuses it after a step of its clock.
- **Rejected:** Dating the write after the partner's record. It would not apply until this centre's clock had reached that time.
- **Remains:** O42 needs the metadata store to be lost as well. Two writes that were made while the link was cut have no causal order, so the clocks still decide (O43); the expected failure stays.
- **Test:** The test marked O42 in `tests/telemetry/test_report_renewal.py`, and O43 in `tests/centres/test_override_log.py`.
- **Cost:** One read of the store for each copied renewal. A target is blocked at the slower centre for as long as the clocks differ, counted from the partner's write.
