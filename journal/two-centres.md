# Two control centres

## Problem

A utility must have a backup control centre. A quorum over two sites cannot survive the loss of either: the site with the
majority is a single point of failure. `init` therefore refused two sites.

## Invariants

These were written before the code.

| | Invariant |
|---|---|
| I1 | No centre needs the other to store a reading, publish a version or accept a command. |
| I2 | A gateway keeps each batch until every centre has acknowledged it. Past a stated limit it drops, for the lagging centre alone, only batches that the other has acknowledged. The dropped claims are a sequence gap there. |
| I3 | A centre's clock, model and flow control affect only what the gateway sends to that centre. |
| I4 | Copying only adds records to sets, or raises a register in a total order. So any order, repetition or loss of messages converges once the link returns. |
| I5 | A version whose as-of time follows the acknowledgement of an override, at either centre, reflects that override or is delivered with the warning that overrides may be outdated. |
| I6 | A record is applied only to the sensor with the same definition. One that cannot be applied causes the warning of I5. |
| I7 | A copied alarm command affects only an occurrence that overlaps the one that its author saw, at no higher priority. |
| I8 | A credential that either centre has withdrawn is never valid again at a centre that has heard of that. |
| I9 | A client sends a version number, revision or alarm ID only to the centre that gave it. |
| I10 | A cluster without a partner does no work for any of this. |
