# J2: a future report that waited in an outage was stored as good

**Found.** An independent, model-run test of the clients. It replaced a newer report: -20.9 MW `observed` for -40.8 MW.

**Cause.** The client left the flag to the node, and the event time had passed when the batch arrived.

**Fix.** A batch of another clock's event times keeps the monotonic time of its report. The client flags each reading
that the [adjacent samples](J4-J8-Q3-dated-clock-verdicts.md) prove to have been over 1 s ahead of the cluster
clock then. The spool keeps that verdict, if the batch's first reading has it, through a reboot.

**Rejected.** Flagging by the gateway's own clock: a slow one would void right reports and resends, as in G1.

**Test.** tests/ingest/test_client_claims.py, the two tests with `future_report_is_flagged`.

**Cost.** While such reports arrive, the client samples the cluster clock every second.
