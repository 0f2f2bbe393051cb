# A610: a second restore revived a credential that was revoked under a new authority

- **Found by:** an independent, model-run test of the administrator's tools.
- **How it showed:** `restore --new-authority`, a revocation, and the same restore again before the first new backup: the credential worked, without a warning.
- **Cause:** A key directory belongs to one authority. The new one had none yet, and a restore read only the old one's.
- **Fix:** The restore creates the new authority's directory, and saves its certificate in the old one's. A restore reads the successors' registries too, as those of other incarnations.
- **Rejected:** Writing the new registries to the old directory, which cannot verify them.
- **Test:** The test marked A610 in `tests/access/test_restore.py`.
- **Cost:** A trial with `--new-authority` counts like any other trial on that machine: its revocations carry over.
