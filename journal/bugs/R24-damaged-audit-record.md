# R24: one flipped bit changed an audit record

**Found by** an independent, model-run test of the administrator's tools.

**Symptom.** `/v1/audit` named another breaker, although three copies were intact. A backup kept only the damaged trail.

**Cause.** Records had no checksum, and the first copy of an ID won.

**Fix.** Each line ends with a `checksum` field, which earlier releases ignore. A query omits a line that fails it, and logs
`audit_record_damaged`. A backup keeps both of two differing copies ([Q22](Q22-rolled-back-audit-trail.md)). Lines of earlier releases cannot be checked.

**Test.** `test_a_record_with_a_flipped_bit_is_read_from_another_copy`.

**Cost.** 30 bytes for each line. With one API node, a damaged line has no other copy but a backup's.
