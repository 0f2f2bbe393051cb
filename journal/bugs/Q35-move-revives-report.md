# Q35: a gateway's move keeps a contradicted crew report

**Found.** An independent, model-run test of the core fixes.
A late operation in the 0.5 s before the move left the breaker `open, inferred` in 5 of 5 runs.

**Cause.** By reading, the overrides are copied before the mark exists, and no mark follows them.

**Fix.** Each replica of the old shard keeps its old table for 10 s after the activation, and forwards the marks, the last positions of the
reports' sensors and their ended suppressions to the new keys, until they are durable.

**Rejected.** Forwarding before the activation: it could race with a withdrawal, and revive the report.

**Test.** tests/rollout/test_moved_reports.py, and that of [Q32](Q32-resend-settles-dispute.md).

**Cost.** A second table for 10 s on a shard that has overrides and loses a gateway.

## The first versions after the move, and a crash

The report still applied from the activation until the first replica had forwarded, and for good if all three crashed before.

**Fix.** Until it has activated the model, the new shard fetches the evidence from the old one and logs it before each frame with a moving report.
A restarted log node [repeats the forwarding](Q14-conflicts-across-a-move.md), from a table of the old model with the entries that its last version lacked.

**Rejected.** Withholding every moving report until the old shard has forwarded: correct reports would lapse at each move.

**Test.** `test_the_first_version_after_a_move_does_not_revive_the_report`, and the case with a crash beside it.
It still failed in 3 of 10 runs under load: two peers can commit the evidence before the fetching replica has synced it, and only then does its table get it.
The fetch now waits for that (tests/telemetry/test_evidence_fetch.py), and selects the reports after every wait. It then passed 36 of 36 runs.

**Cost.** In one run, the first four versions after such a move were 0.09 to 0.14 s apart instead of 0.05 s. If the old shard does not answer, those versions lack the new area's frame.

## An old shard that is down

The new shard could not know the readings that the old one had acknowledged after the last fetch, and applied the report.

**Fix.** It keeps fetching until a fetch that starts 2 s after the activation succeeds, and withholds the report while the last one has failed.
An old replica refuses the fetch if its table may lack statuses, or if it has no table and has not finished forwarding.

**Test.** `test_a_move_without_the_old_shard_does_not_revive_a_report`.

**Cost.** A correct report is withheld too, until the old shard is back.

## A restart or another model change during that outage

Both ended the withholding, which only one table's fetcher knew of. Found by reading.

**Fix.** A log node stores the last model whose evidence is complete, and fetches for every move since that model.
A node with an empty disk knows of no incomplete move.

**Test.** tests/rollout/test_withheld_reports.py.

**Cost.** The file `fetched.json` on each log node.

**Open.** After the loss of its disk, a node applies the report (tests/known_bugs/test_crew_reports.py).

**Attempt.** A node without the file treated each gateway's last move as incomplete, until the old shard confirmed its forwarding.
That passed with a mocked old shard, but was not run on a cluster, and is left out. By reading, it also withholds correct reports during an upgrade from 0.3.0 and after a restore.

**Closed in 0.5.0**, where [the report's state](../crew-report-state.md) replaces this fix.
