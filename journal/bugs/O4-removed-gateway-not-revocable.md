# O4: a removed gateway could not be revoked

**Found.** An independent, model-run test of the administrator's procedures. `credentials revoke --gateway` exited with
1, and the gateway kept writing.

**Cause.** The commands listed the active model's gateways, while log nodes accept every gateway that any model has had.

**Fix.** `get_gateway_shards` lists those too, for `revoke`, `issue` and `rotate-key switch`.

**Test.** tests/rollout/test_credentials.py.

**Cost.** None.
