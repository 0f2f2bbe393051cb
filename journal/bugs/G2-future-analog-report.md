# G2: a future on-change analog report left the old value observed

**Found.** An independent, model-run test of the clients. With a meter's clock 1 h ahead, a flow stayed `observed` at
-20.7 MW for a true -40.8 MW.

**Cause.** The client sent future readings apart from the batch that claims the present, and opened a gap only for
breakers. It does not know which analog sensors report on change.

**Fix.** For any sensor, a report that is invalid or has no usable time adds a flagged reading at the present time,
which replaces the earlier report.

**Rejected.** A gap for every such report: one bad meter would void all on-change sensors of its gateway. Listing
on-change analogs in the sensor table changes the hash that spools store.

**Test.** tests/ingest/test_client_claims.py, `test_an_unusable_report_ends_the_use_of_the_previous_one`.

**Cost.** One more stored reading for each such report. A 0.3.0 client keeps the bug: its node cannot relate the two
batches.
