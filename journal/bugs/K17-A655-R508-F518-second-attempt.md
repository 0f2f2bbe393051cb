# K17, A655, R508, F518: what the first fixes had left

**Found by** model-run reviews of those fixes; F518 by a model-run test with bad arguments.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| K17 | `restore` took a trial's snapshot if the real cluster had made no later backup | Only histories that had run at the same time were refused | A location with several histories needs `--snapshot`. The registry's start time, which served only the old rule, is deleted. |
| A655 | The last snapshot of a chain that 0.6.0 does not continue was never named, although only it has what retention deleted since | Histories were listed by incarnation, and both chains have the same | They are listed by chain |
| R508 | Any error but an unavailable shard ended the forwarding of a moved gateway's readings, which then counted as finished | The handler returned | Every error is retried. A range with lost readings is halved up to 10 times, and the rest is forwarded. The recovery after a restart skips a move only if its model or version no longer exists. |
| F518 | An S3 endpoint without a scheme ended in a traceback | The SDK's ValueError was not translated | It is an InvalidInputError that names the endpoint, also for the archive |

**Options for K17.** A trial and a real restore run the same commands on the same snapshot, so the location cannot tell them apart. Taking the newest if it contains the others'
entries would still install a trial's crew reports. Refusing the new incarnation's first backup would leave a really restored cluster without backups. The first fix had rejected the
present rule, because a cluster that was once restored needs the option for good. But its first backup copies everything anyway, so a new location costs nothing.

**Tests.** `tests/archive/test_histories.py` (K17, A655, F518) and `tests/ingest/test_forwarding.py` (R508). R508 was not reproduced on real processes.

**Cost.** A script that restores from a location with several histories needs `--snapshot`. Intact readings within a thousandth of the scanned range of a loss are not forwarded.
