# O1: undoing a model change revived an ended override

**Found.** An independent, model-run test of the administrator's procedures. After `--end-overrides` and the old files,
a closed breaker was shown open in 20 of 20 states.

**Cause.** The override was only hidden while its sensor key was retired, and a returning sensor regains its key.

**Fix.** Before an activation in which keys return, `model apply` lists the overrides of the prepared model, and
withdraws those on returning keys. The withdrawal is dated at the start of the active model, so no past state changes.
Withdrawing before the retiring change would end the report even if that change failed.

**Test.** tests/rollout/test_overrides.py.

**Cost.** One request to each shard, in a change that brings sensors back. Not measured.
