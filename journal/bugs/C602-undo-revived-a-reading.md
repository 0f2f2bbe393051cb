# C602: undoing a redefinition revived a superseded reading

**Found.** An independent, model-run test of model changes. A deadband sensor's ID got another element, its value stepped, and the change was
undone. The estimate showed 25 MW, `observed`, for a true 60 MW, until the next integrity report.

**Cause.** The step went to the new wire index, while the gateway's claims kept confirming the old index's last report.
`GatewayClient` voided the old index only for the positions that it repeated.

**Fix.** It voids every wire index that loses its ID, also if that was last reported before a restart.

**Not chosen.** A third wire index for the returning sensor would cover gateways that implement the protocol themselves. But two points would
have one definition, and a gateway that was offline during both changes would lose the use of its valid spool. Those gateways must
send the flagged reading themselves; the cluster does not enforce it.

**Test.** `test_a_redefinition_ends_the_use_of_an_analog_report_once` in tests/ingest/test_reading_buffer.py.

**Cost.** One flagged reading for each redefined sensor.
