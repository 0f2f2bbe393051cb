# K5: provenance and events of the latest version were never stale

**Found.** An independent, model-run test of the clients. 12 s after versions stopped and a breaker tripped, provenance
said `closed (observed)` without a mark.

**Cause.** History routes sent only the version and as-of time, also when both were the latest by default.

**Fix.** Provenance, series and breaker events then have the status fields and headers of `/v1/state`. The client adds
the request's duration, and the commands print STALE.

**Test.** tests/api/test_client_staleness.py, `test_history_up_to_a_stale_latest_version_is_marked`.

**Cost.** Such a request also reads the version's area records; not measured.
