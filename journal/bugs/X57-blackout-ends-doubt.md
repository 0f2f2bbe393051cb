# X57: a blackout ends the doubt about a refuted status

**Found by** an independent, model-run test of the estimator's fixes.

**Symptom.** A doubted status became `closed, observed` once both of its buses were dead.

**Cause.** `_may_be_stuck` returns False between dead buses, also for an existing doubt.

A second cause showed only in the original case: `_trace_drop` took a voltage of 0 that had no verdict yet for a live bus, which
ended the doubt.

**Fix.** Between dead buses, a doubt continues if flows have shown the branch open or if it precedes the loss of supply. A live bus
needs a live voltage.

**Test.** `tests/estimation/test_ended_flows.py`.

**Cost.** Correct breakers behind a trip with stuck statuses can stay unknown during the outage.

**Without any meter** on the branch or its buses' loads, no flow ends, and only the search doubts the status. An end now remembers that
it lay between a live bus and a voltage of 0 for over 5 s, or [until both were read again](X65-prompt-blackout-ends-doubt.md).
Checkpoints store that. At a tie, the other area's voltage counts as whichever makes the conflict.

**Open** (`tests/known_bugs/test_events_after_openings.py`). The doubt about an unmetered tie ends if the supply is lost within 5 s of the trip.
**Fixed in 0.5.0** by the [status latch](../final-checks.md), which replaces that timer.
