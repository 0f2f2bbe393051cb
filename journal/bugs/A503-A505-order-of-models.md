# A503, A505: a centre undid its partner's model

- **Found by:** an independent, model-run test of the administrator's tools.
- **How it showed:** The documented repair of a lagging centre made its partner run the intermediate model, which ended a crew report there without `--end-overrides` (A503). After `shards move` and
  `metadata restore`, a centre's old model replaced the partner's newer one (A505).
- **Cause:** Every `model apply` was stamped as the newest, and a copy assumed that all of its effects had been accepted. The stamp was only in the metadata store, and its substitute was the time of the last activation.
- **Fix:** The stamp is in the model's record in the log, and a move inherits it. It comes from the cluster's clock. A model of 0.5.0 whose stored stamp is lost gets the number of its changes, which outranks no real stamp.
  The API nodes store the partner's stamp. While that is higher, `model apply` is refused until the copy has failed, and then stays below it.
  They also store the latest entry time among the partner's overrides in a complete pull. A copy of a model is refused if it would end a later override, which nobody can have reviewed.
- **Rejected:** Sending the list of accepted overrides with the model. It must accumulate over missed changes, and lacks the reports that were withdrawn while the partner was away, so a plain outage would need the administrator.
  Always treating a change at a lagging centre as a step in between: a second change within the seconds of a normal copy would be undone.
- **Remains:** A report that is dated before one that was already copied, as by up to 60 s with `created_at`, counts as reviewed.
- **Test:** `tests/centres/test_model_changes.py`.
- **Cost:** A report that is entered on a changing sensor before the copy has been activated stops the copy, with MODEL OUTDATED, until someone acts. Each API node reads the store twice more each second.
