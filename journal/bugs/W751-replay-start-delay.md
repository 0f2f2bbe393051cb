# W751: a short-lived program rarely began its replay

**Found by** an independent, model-run test before the release. Programs that ran for 2 s were started on a spool of 30,000 readings, beside other load.
With [the later replay connection](../admission-control.md), 10 of 20 stored none of them; with the fix, 0 of 20. No reading was lost.

**Cause.** From 25,000 readings on, the replay connection opened at a random time within 5 s, also in a program that had just started or was closing.

**Fix.** The added delay is at most the client's age, and `close` ends it.

**Test.** tests/ingest/test_replay_start.py.

**Cost.** Gateways that all start at once with large spools open their replay connections within 1 s, as in 0.5.0. Those that reconnect still take up to 5 s.

**Still open (W752).** The spool records only the removal of a whole file, of up to 4 MiB or 1,024 batches. Each start resends the acknowledged part of a file, so a program
that never runs long enough for one file makes no progress: in 12 runs of 1 s, none of nine spools of 100,000 readings got beyond 23,000, with or without the delay. `drain` sends everything.
