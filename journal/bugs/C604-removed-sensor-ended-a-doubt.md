# C604: removing a stuck status sensor showed its tripped feeder as live

**Found.** An independent, model-run test of model changes. A feeder had tripped with a stuck status. After `model apply` omitted that sensor,
the dead bus was at 1.018 pu, and after an undo the breaker was `closed`, `observed`.

**Cause.** An end without a sensor has the model's status, and no row that could hold a doubt.

**Fix.** The command refuses a change in which a doubted breaker loses its key while its branch or a sensor ID remains, unless the new model gives the end
the other position (rollout/doubts.py). It reads the newest version's reasons and status doubts at the start, and before each request for the
activation. `--end-doubts` is for a report that an inspection has confirmed. A partner centre copies the model without this check.

**Not covered.** A doubt that first appears between the last check and the activation, like one after the removal.

**Test.** tests/rollout/test_ended_doubts.py.

**Cost.** A brief contradiction also refuses the change, which then has to be repeated.
