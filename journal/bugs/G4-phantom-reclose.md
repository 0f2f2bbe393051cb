# G4: the client invented a reclose

**Found.** An independent, model-run test of the clients. 40 trips that were reported 300 ms late gave 58 events.

**Cause.** A repetition was stamped with the present time, and so could follow a trip that had happened and was not
reported yet.

**Fix.** Repetitions are dated 1 s back, and never before the sensor's newest reading or a gap. If a change is reported
later still, the client sends the new position with the identity of each false repetition. That is a conflict, which
breaker events and frames ignore.

**Test.** tests/ingest/test_client_claims.py, `test_a_trip_that_is_reported_late_is_one_change`.

**Cost.** A repetition arrives after the as-of time has passed its event time, so history counts it as a late reading,
without a change of value. After a gap, positions return 1 s later than before.
