# M2: after a model change, commands needed the nodes' data directory

**Found.** An independent, model-run test of the administrator's tools. Without the right to create that directory,
`credentials revoke --gateway`, `rotate-key switch` and `model apply` exited with 1.

**Cause.** Commands downloaded the active model into the nodes' cache.

**Fix.** A command uses a copy that is there, and otherwise downloads into a temporary directory. It also leaves no
files of its own user in the cache.

**Test.** tests/rollout/test_credentials.py.

**Cost.** Each command on a machine without nodes downloads the model again. Not measured.
