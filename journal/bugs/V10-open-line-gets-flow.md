# V10: An open line got an inferred flow in an outage

**Found by** an independent, model-run test of the live estimate. A line that was open had 30 ± 8 MW `inferred` while its
gateways were silent, after a restart or if only flows had shown the opening.

**Cause.** A branch was presumed closed by the model's status, and an opening that no status had reported did not end that
presumption.

**Fix.** A breaker with a sensor is presumed closed only after a report, which the checkpoint keeps across restarts. An
opening that flows have shown ends the presumption until they show the branch closed.

**Failed attempts.**

- Two tests presumed a line closed that had never reported. Their reports are now expired instead of absent.

**Test.** `tests/estimation/test_checkpoints.py`.

**Cost.** The flows of a line whose breaker has never reported, and that no meter decides, are unknown.
