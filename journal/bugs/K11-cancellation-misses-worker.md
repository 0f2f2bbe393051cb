# K11: a cancellation that its worker never got was confirmed

**Found by** an independent, model-run test of the clients. Half of 40 cancelled jobs were done later.

**Cause.** Any one worker's reply confirmed it, and a worker that never had the job reports it as cancelled.

**Fix.** The cancellation is stored first, as in [W11](W11-L9-cancelled-job-runs-again.md), and a worker reads it before it stores a
result. An API node that finds it for an unfinished job tells the workers again. A worker that is paused in the milliseconds between that
read and its write can still store the result.

**Test.** `test_cancellation_holds_when_the_worker_of_the_job_is_reachable_again` in tests/whatif/test_dispatch.py.

**Cost.** One more read of the metadata store for each request about an unfinished job; not measured.
