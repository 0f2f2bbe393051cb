# J7: a false repetition stayed if the loss of communication was reported first

**Found.** An independent, model-run test of the clients. 20 trips gave 28 events, with 4 invented recloses.

**Cause.** The repetitions were part of the known position. A later report or a gap dropped them, and a report before
the known one was ignored.

**Fix.** The client keeps each sensor's last 32 good repetitions apart from its position, each with the time of the
report that it repeats. Any differing report between those two times retracts it.

**Not changed.** A position that is first reported with an event time over 5 s old is not repeated. (a) It is the
present position with the time of its last change. (b) It is the start of a replayed history. The calls are the same, and
repeating (b) would confirm an old position. docs/gateways.md now says how to report a position at start.

**Test.** tests/ingest/test_client_claims.py, `test_a_trip_that_is_reported_after_a_later_report_is_one_change`.

**Cost.** None measured. Repetitions are in memory, so a trip that is reported after a restart retracted none from before it; see [Z50](../repetitions.md).
