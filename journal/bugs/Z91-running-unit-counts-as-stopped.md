# Z91: running unit counts as stopped

**Found by** an independent, model-run test of the what-if fixes.

**Symptom.** A load far above its schedule exceeds the unit beside it. A what-if takes the unit as stopped, and overstates the loss, with a warning.

**Cause.** A regression of Z73's fix: `is_stopped` ignores known statuses.

**Open.** It has no fix and no test.
