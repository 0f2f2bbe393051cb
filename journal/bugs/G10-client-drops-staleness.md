# G10: OperatorClient dropped the staleness of reports

**Found.** An independent, model-run test of the clients. 12 s after versions had stopped, `list_violations` and
`list_rejections` returned the old report without `stale`.

**Cause.** Their result types lacked the fields that the response had. `export_state` dropped the headers, and
`get_status` and `get_state` left `stale_areas` empty after a slow response.

**Fix.** All five go through `update_staleness`. The status has `area_count`, so that the client can list every area.
`list_gateways` marks a delayed response.

**Test.** tests/api/test_client_staleness.py.

**Cost.** One more field and header. `export_state` copies the file once.
