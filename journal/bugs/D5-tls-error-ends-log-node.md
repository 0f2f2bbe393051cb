# A TLS error within an S3 response ended the log node

- **Found by:** an independent, model-run test of retention and S3.
- **How it showed:** One flipped bit in a TLS record of an object's body ended the node with an SSLError.
- **Cause:** botocore does not translate that error of urllib3, which is no OSError.
- **Fix:** The S3 store translates the errors of urllib3 and http.client into an outage, for log and API nodes alike.
- **Test:** `test_a_tls_error_within_a_body_is_an_outage` in `tests/archive/test_s3.py`.
- **Cost:** None.
