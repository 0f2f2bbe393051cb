# C651: one replica's I/O error ended every API node that started

**Found by** an independent, model-run test of the fix of [R508](R508-work-ended-or-queued-unnoticed.md).

**How it showed.** One log replica got EIO for `restored-version.json`, and kept serving. An API node then logged `background_task_failed` and exited
in each of two starts. Without the fault it started both times.

**Cause.** A starting witness asks every log node for its newest version, and tolerated only `unavailable`. Any other error of one replica ended that task,
and since R508 the node.

**Fix.** A replica that answers with any error counts as absent, as it already did in `fetch_log_statuses`. The witness still needs two members in good standing, or all three.

**Wrong guesses.** A disk that fails completely ends its own log node, so it showed nothing. A replica without free descriptors did not disturb a failover of the sequencer.

**Test.** `tests/log/test_witness.py`.

**Cost.** None.
