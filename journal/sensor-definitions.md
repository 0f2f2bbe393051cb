# A wire index names a definition

## Problem

A restored cluster assigns the wire indices of later model changes again. The sensor table had only IDs, so the client guessed which entries two tables shared.

- R32: after a backup, sensor `b` was added at a wrong bus and corrected. The gateway had `[a, "", b]` and the restored cluster `[a, b]`. That cluster has either the
  mistake or the correction, with the same IDs. Matching by ID stored readings at the wrong bus, so the client held them, for ever if only the correction was repeated.
- With equal IDs the tables had equal hashes, so readings counted for another element without any message.
- Y209: a Hello without a table hash was not checked at all.

## Mechanism

Each entry has a definition: a hash of the point's ID, kind, element and side. Translation is a lookup by it, and the Hello has a hash of the definitions, with their
count, so that a node can check the start of a table that has grown. That deleted `_count_shared_indices` and `former_ids`.

| Name of a branch in the definition | Counterexample |
|---|---|
| Its key | A restore assigns keys again: two circuits that are added in another order swap their sensors |
| Its ID | A MATPOWER ID is a row number |
| Its buses and present impedance | A correction of the impedance after the backup would hold back a sensor that never changed |
| **Its buses, and among parallel circuits its impedance when it was created** | Chosen. Each later model stores that as `circuit_id`. |

The first version stored only the IDs that a later model would compute differently. By reading, a new circuit with the former impedance of its neighbour then got the
neighbour's ID. Now all are stored, and a new one skips those in use.

## Changes to the design on paper

- **A restored cluster does not refuse every Hello without a hash.** That would stop each `GatewayClient` in encoded mode without a spool, for ever. It refuses only if
  its model was ever changed, and accepts a gateway that returns the `restore_id` of its first Welcome. Sending every such client a table was rejected: the simulator would
  hold 1.4 million IDs.
- **A table of 0.4.0 adopts definitions also from a restored cluster,** where IDs agree and neither table shows a redefinition. Nothing could release its readings later.
  Two histories with equal IDs and different meanings leave the same bytes in such a spool, so the rest of R32 is a limit in the manual. `test_no_reading_is_sent_as_another_sensor` asserts that any visible redefinition holds the readings.

## Check

tests/ingest/test_definitions.py applies random changes to two sensors and two parallel circuits, with three restores, through the real successor, Hello check and translation.
No reading is stored under another meaning, and none is held whose meaning exists. It fails without the hash in the Hello, with branch keys, and without definitions.
tests/archive/test_restored_gateways.py repeats only the correction on a real cluster.

## Cost

- At 38,000 buses and 1.4 million sensors, a log node needs 0.16 s of CPU and 13 MiB for each model, and 0.2 ms at the first Hello of a gateway that has a table.
- A table of 442 sensors grows from 5.8 to 14.2 kB. The storm's gateways fetch none.
- A circuit that is added beside another must return with its first impedance, and in the same change as before if it was then the only one. Otherwise its spooled readings wait.
