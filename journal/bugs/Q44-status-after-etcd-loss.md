# Q44: the advice for two lost etcd disks could not work

**Found by** an independent, model-run test of the core.

**Symptom.** `cluster status` said only to start or restart the members.

**Cause.** One text covered every member without a quorum.

**Fix.** It also gives the procedure for lost or old disks. It does not detect which case applies; the administrator knows that.

**Test.** `test_an_etcd_member_without_a_quorum_names_the_restore`.

**Cost.** None.
