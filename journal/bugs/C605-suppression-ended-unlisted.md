# C605: omitting a suppressed sensor and undoing that ended its suppression unlisted

**Found.** An independent, model-run test named it as a lead, from reading the code.

**Cause.** A removed sensor needs no suppression, so its removal lists none. Its return withdrew the suppression, as it does every ended override.

**Fix.** The change that brings the sensor back lists the unexpired suppression, and needs `--end-overrides`. Only log nodes that have prepared
the model can list it, so `--dry-run` does not.

**Test.** `test_undoing_a_change_revives_no_ended_override` in tests/rollout/test_overrides.py.

**Cost.** Such an undo needs the option.
