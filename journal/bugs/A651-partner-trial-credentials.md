# A651: a credential of a trial restore became valid at both centres

- **Found by:** an independent, model-run test of the fix of R502.
- **How it showed:** A credential was issued in a trial restore of south, and another revoked. After a later restore of north on that machine, both changes applied at north and at the real south, without a confirmation.
- **Cause:** A restore or reset merged the saved registries of every incarnation of the partner's authority.
- **Fix:** Only the paired incarnation's is merged. The others count as the cluster's own trials do: they add nothing, and their revocations need `credentials confirm`, which names them.
- **Rejected:** Ignoring the others. One can be the real partner after its restore, whose revocations must hold.
- **Test:** The test marked A651 in `tests/centres/test_registries.py`.
- **Cost:** If 0.5.0 paired the centres, or the partner was restored without `centre pair`, its incarnation can be unknown. A revocation there after the last backup then makes a restore ask for the confirmation, and a new credential works only once the partner answers.
