# G8: a trip with a relay's 1970 timestamp was ignored

**Found.** An independent, model-run test of the clients. The breaker stayed `closed` and `observed` for all 40 s
watched.

**Cause.** The client took the report for history by its event time, although quality 64 says that this time is
meaningless, and went on repeating `closed`.

**Fix.** As for [G2](G2-future-analog-report.md); the position is no longer repeated. The node voids the claim of a
batch that has such a report, or whose readings are over 67 s from the claim.

**Test.** tests/ingest/test_client_claims.py, `test_an_unusable_report_ends_the_use_of_the_previous_one` and
`test_the_node_voids_the_claim_of_a_batch_with_an_unsynchronized_earlier_report`.

**Cost.** One more stored reading for each such report.
