# R502, R503: the restore of a paired centre

- **Found by:** a model-run design review, which confirmed both on two clusters.
- **How it showed:** A credential that the partner had revoked worked again at the restored centre (R502). After a restore at other addresses, `centre pair` had no effect at the survivor (R503).
- **Cause:** The partner's registry was merged only in memory, so neither the backup nor the key directory had it. Its list of nodes overrode the paired one, whatever its age.
- **Fix:** A backup signs the merged registry if it differs. Every change is also saved below the partner's key directory on that machine, and a restore merges those, which
  covers the changes after the last backup. `Partner` records the incarnation, revision and signing time of its nodes, and only a later list replaces them.
- **Rejected:** Requiring `credentials confirm` after every restore of a paired centre. It delays the restore, and finds no more revocations.
- **Remains:** A revocation after the last backup, on a machine without the restored centre's key directory, applies only once the partner answers (S8).
- **Test:** The tests marked R502 and R503 in `tests/centres/test_registries.py`.
- **Cost:** One more registry in the backup after each change at the partner.
