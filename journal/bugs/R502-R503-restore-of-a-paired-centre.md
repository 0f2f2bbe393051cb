# R502, R503, A604: the restore of a paired centre

- **Found by:** a model-run design review, which confirmed both on two clusters.
- **How it showed:** A credential that the partner had revoked worked again at the restored centre (R502). After a restore at other addresses, `centre pair` had no effect at the survivor (R503).
- **Cause:** The partner's registry was merged only in memory, so neither the backup nor the key directory had it. Its list of nodes overrode the paired one, whatever its age.
- **Fix:** A backup signs the merged registry if it differs. Every change of a paired centre is also saved beside that machine's key directories, and a restore or a reset of the other merges those, which
  covers the changes after the last backup. A first version saved them only for a partner that had been backed up; an independent, model-run test showed the same fault after `cluster reset` (A604). `Partner` records the incarnation, revision and signing time of its nodes, and only a later list replaces them.
- **Rejected:** Requiring `credentials confirm` after every restore of a paired centre. It delays the restore, and finds no more revocations.
- **Remains:** A revocation after the last backup, on another machine than the restore, applies only once the partner answers (S8).
- **Test:** The tests marked R502, R503 and A604 in `tests/centres/test_registries.py`.
- **Cost:** One more registry in the backup after each change at the partner.
