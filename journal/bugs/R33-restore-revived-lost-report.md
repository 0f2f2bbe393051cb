# R33: a restore revived a crew report that an accepted loss had ended

**Found by** an independent, model-run test of the administrator's tools.

**Symptom.** A report was backed up, and then lost on every replica. After `log accept-loss` nobody saw it, so nobody withdrew it. After the next
backup and a restore, it showed a closed breaker as open.

**Cause.** A backup copies only new entries, so it never got the tombstone.

**Fix.** Each snapshot lists the tombstones that can stand for an override. The restore replaces the overrides within them with tombstones, and
keeps the readings. Withdrawals were rejected, because the cuts of the backup's versions would lack them, so their past states would use the report.

**Test.** `test_a_restore_omits_the_overrides_of_an_accepted_loss_and_keeps_its_readings`.

**Cost.** One request for each shard and backup. After an accepted loss, it reads the shard's whole catalog.
