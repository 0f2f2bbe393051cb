# W11-L9: a cancelled what-if ran again after its worker restarted

**Found by** independent, model-run tests of what-ifs and of access control. A viewer's GET started it, and its result was stored without an
audit record.

**Cause.** A cancellation existed only in the workers' memory, and asking about a job that no worker knows submits it.

**Fix.** Each cancellation, and each submission after one, adds a numbered key to the write-once store of answers. An API node reads them
before it submits an unknown job, and a worker before it stores a result, since it may have missed the message. A job whose result is being
stored is no longer confirmed as cancelled.

**Rejected or failed.** Storing the cancellation as the job's result is simpler, but a cancelled job could then never run again.

**Test.** `test_job_stays_cancelled_after_its_worker_restarts` in tests/whatif/test_dispatch.py, and the last two tests of
tests/whatif/test_worker.py.

**Cost.** Two more reads of the metadata store per job; not measured.
