# A509: the documented rotation disconnected gateways with their own credentials

- **Found by:** an independent, model-run test of the administrator's tools.
- **How it showed:** After `rotate-key switch`, the repeated `credentials issue` ended the gateway's acknowledgements until its new file was deployed.
- **Cause:** Issuing revoked every earlier credential of the name, also the outgoing one that the rotation keeps valid.
- **Fix:** An outgoing credential stays valid until `retire`, and the command says so. One with another role is revoked at once, because that is a change of permissions.
- **Test:** `test_a_credential_that_is_issued_again_in_a_rotation_works_until_its_end` in `tests/centres/test_registries.py`.
- **Cost:** During a rotation, a leaked credential needs `credentials revoke`; issuing another no longer ends it.
