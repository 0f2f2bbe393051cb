# An alarm leaves the list only when it is acknowledged

## Problem

Model-run use of the console found two ways in which an alarm closed unseen (U202). A high overload ended, and its medium recurrence replaced it 9 s later. The end of a
shelving also closed an alarm that had ended. Reading the manual gave two more faults (Y214): a sparse catch-up can miss an alarm and left no trace of that, and over two model
changes an alarm could pass to another breaker.

## Recurrences

| Option | Result |
|---|---|
| Keep every occurrence until it is acknowledged | A chattering limit floods the list |
| The recurrence inherits the priority and the worst value | One row, but it shows an active high alarm that is not one. That is the fault U203 again |
| Two open alarms with one key | A table of 0.4.0 has one ID for each key, and raises `KeyError` when the second closes. A rolling upgrade runs both releases |
| **The worst unacknowledged occurrence stays, with `/earlier` appended to its key** | At most two rows for an element and kind. The old table needs no change |

While a node of 0.4.0 evaluates, it follows its own rules. The end of a shelving now returns an ended alarm to the list, unless it was acknowledged before. That costs one more
acknowledgement for a shelved alarm that has ended.

## Gaps

A gap is a time of over 1 s between samples in which a version was skipped. As an alarm of a new kind it could be acknowledged, but a node of 0.4.0 could not decode a change that has one,
and upgrades are when gaps happen. Gaps are therefore a further field of the stored change, committed with the progress that causes them. Those within 10 s of each other
merge, and the last 100 are kept. Evaluating the skipped versions afterwards was not tried: its alarms would arrive out of order.

## Breakers

An alarm stores its branch's key and side, and a new one has them in its key. That deleted the map of successor rows, and the search for a key that no removed breaker has. An alarm of 0.4.0 is
matched once by its ID, and keeps its key.

## Changed tests

| Test | Change and reason |
|---|---|
| `test_catch_up_commits_many_samples_at_once_and_keeps_each_occurrence` | It expected U202: 109% replacing an unacknowledged 141%. Both must now be listed |
| `test_acknowledgement_never_covers_what_the_operator_has_not_seen` | Its recurrence is high too, so that it still replaces the earlier one |
| `test_alarms_survive_failover_...` | Unshelving returns the ended alarm, and an acknowledgement then closes it |
| `test_an_alarm_does_not_follow_its_sensor_to_another_breaker` | Only its setup: a breaker's key now follows from its branch |

## Independent check

3,000 random sequences of 40 conditions, acknowledgements with old revisions, shelvings and expiries ran on the table. No alarm closed unacknowledged unless one at least as severe stayed
unacknowledged, and a client that followed `after` always had the table's list. The table of 0.4.0 applied the same changes with the same open alarms. The changed tests are as strict as before.
