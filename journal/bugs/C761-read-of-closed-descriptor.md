# C761: a log node could read a descriptor that it had just closed

**Found by** an independent, model-run review of the acknowledgement thread, in the code and with a unit test. It was not seen on a
running cluster, and no release has it.

**Symptom.** In the test, the contents of a file arrived as a gateway's input, and the file's offset moved.

**Cause.** While the poller assembles a series of reads, it aborts sockets that have hung up. An abort waits for the thread's
writes and completes them, which closes every other socket whose write has failed, even one that is already in the series. If another
thread opened a file or socket before the read, it got that descriptor.

**Fix.** A closed transport's descriptor is -1, so the read fails as at the end of a stream. It costs nothing.

**Test.** `test_a_series_reads_no_descriptor_that_was_closed_while_it_was_assembled` in `tests/ingest/test_polling.py`.
