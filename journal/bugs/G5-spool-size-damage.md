# G5: a damaged size dropped the rest of a spool segment

**Found.** An independent, model-run test of the clients. With one flipped bit, 5 of 300 readings arrived, and `drain`
returned.

**Cause.** The scan followed the size fields, and stopped at the first implausible one.

**Fix.** The scan accepts a record only with its checksum, and otherwise searches for the next intact one. An unreadable
sector counts as zeros.

**Test.** tests/ingest/test_client.py, `test_a_damaged_size_in_a_spool_hides_no_later_record`.

**Cost.** A start reads the whole spool once; not measured.
