# Q71: a move revived a withdrawn crew report

**Found by** an independent, model-run test of the core.

**Symptom.** The report was listed again, and decided the position.

**Cause.** A replica that was cut off had missed the withdrawal, and forwarded a copy with statuses. The new key has no withdrawal.

**Fix.** A replica forwards evidence only for a report of which the newest key has a record.

**Test.** `test_a_mark_reaches_every_later_key_unless_the_report_ended`.

**Cost.** One more request in each round of forwarding.
