# J55: clock step before a slow link

**Found by** an independent, model-run test of the clients.

**Symptom.** A clock steps about 2 s in an outage, and the link returns with a round trip over 1 s. The backlog counts at the wrong time.

**Cause.** An earlier, precise sample of the same boot is not used.

**Open.** It has no fix and no test.
