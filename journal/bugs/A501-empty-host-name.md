# A501: `remove-host ""` locked the administrator out

- **Found by:** an independent, model-run test of the administrator's tools.
- **How it showed:** With an unset shell variable the command succeeded, and every later command was refused, also after `cluster certify`.
- **Cause:** `issued.json` lists the administrator's certificates under the empty name, which looked like a host whose removal had been interrupted. A certificate without a host counted as generation 0 of that name.
- **Fix:** Both commands that revoke a host use `find_serials_of_host`, which knows that the empty name and `(retired)` are no hosts. A certificate without a host has no
  generation, so by reading, `cluster certify` repairs a cluster that is already affected once its nodes run this release.
- **Test:** `test_an_empty_host_name_does_not_revoke_the_administrator` in `tests/access/test_revocation.py`.
- **Cost:** None.
