# A denied S3 read counted as a missing object

- **Found by:** an independent, model-run test of retention and S3.
- **How it showed:** While the server answered each GET with 403, `log accept-loss` listed intact objects as lost, and gave up 11,450 readings.
- **Cause:** Without `s3:ListBucket`, S3 answers 403 for a missing key, and the code took every 403 for that if a HEAD of the marker succeeded.
- **Fix:** A 403 still permits a conditional upload, but a read reports it as an outage. The same rule now holds for an unmounted directory, and for a
  peer: a segment is beyond repair only once each peer has answered `CheckEntry`, and not after a timeout.
- **Rejected:** Proving absence with a conditional upload: a server that ignores the condition would overwrite the intact object.
- **Test:** `test_a_denied_read_does_not_count_as_damage` in `tests/archive/test_s3.py`; the two tests in `tests/archive/test_verified_copies.py`
  whose names end with `does_not_count_as_damage` and `does_not_count_as_damaged`.
- **Cost:** Accepting the loss of a missing S3 object needs `s3:ListBucket`, and accepting that of a damaged segment needs all members at this
  release.
