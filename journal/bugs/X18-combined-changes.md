# X18: Some combinations of reported changes left false values

**Found by** random sequences of 2 to 5 correctly reported changes between 10 s scans. One left 222.1 ± 0.6 MW `observed` for 159.

**Wrong guess.** The error of the linearization caused none of them.

| Cause | Fix, in `estimation/` |
|---|---|
| An offline generator still held its voltage in the sensitivities | Evidence carries the capacity that statuses change, in bytes that were padding |
| A step from an earlier change dated a later one, so an older scan passed as newer | Each fit allows for the changes that are not applied yet, and ignores such a step |
| A generator's change in an omitted part did not explain the steps outside it | It widens them through the part's border |
| A scan that was probably newer than a change was older, and its many readings averaged that doubt away | The variance covers both orders, as a shared error |
| The charging of a half-open line did not follow the voltage, so its old reading fixed that voltage | It is a shunt in the sensitivities |
| An operation was dated at its report, although the status was scanned | Its window includes the scan period |
| An idle generator behind an undecided breaker was `offline, inferred` | That needs a closed path to the slack (`publication/settings.py`) |

**Failed attempt.** Ignoring all readings without a step in an operation's window left it undated, and a later scan counted it twice.

**Results.** With statuses on change, 3 of 300 sequences failed before. Midway, 2 of 320 new ones did, and after all, none of
120 more. That is too few to show that no cause remains. With scanned statuses, 5 of 120 fail before and after; those that remain are
[X17](X17-operation-between-status-scans.md).

**Test.** `test_older_scans_follow_combined_changes` in `tests/estimation/test_switching_sequences.py`.

**Cost,** together with X16, X23 and X27, on 100 instances with slow timings and correct telemetry: a mean coverage of 0.988 after 0.986, with 7
instances under 0.95 after 6, and 87% of the values within one sigma after 86%. None has a false value over 1 s or a wrong breaker over 5 s. The sample is
`python -m benchmarks.replay.instances --count 100 --first-seed 310000 --timings scan,mixed,slow_flush --faults
none,trip,radial_trip,island,blackout,restoration,tap_step_reported,capacitor_step_reported,generator_trip_reported`. Speed at full size: not measured.
