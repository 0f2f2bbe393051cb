# T1, again: the test of moving equipment ignored an unknown reactance

**Found by** a run of the full suite on a busy machine. `test_versions_and_what_ifs_follow_right_and_stuck_position_sensors` failed once:
the what-if on the first version after the phase shifter's unreported move had a `base_mismatch_mw` of 0.152, for a limit of 0.1.

**Cause.** The test was wrong. If gateway gw-4 reports that move one or two samples late, a version can list the reactance of line 6, a
tie in series with the shifter, as unknown. Its flows are then 0.12 to 0.15 MW off (1.3 sigma in the one version that we inspected), which
the test accepts. The what-if takes the model's reactance and lists it in `assumed_settings`. That is the true one, so `base_mismatch_mw`
correctly reports the version's own error. The failed run's result listed the same reactance. The next version within 0.01 MW came in under
a second in the runs that we inspected, without it.

| Workload | Moves | With the unknown reactance and a mismatch above 0.1 MW |
|---|---|---|
| The test's steps, mostly with random delivery delays; this release and 0.5.0 | 204 | 0 |
| Random gateways late at the shifter's move | 101; 49 on 0.5.0 | 0; 1 on 0.5.0 |
| gw-4 late at that move | 116; 11 on 0.5.0 | 10; 1 on 0.5.0 |

**Fix.** If the first version lists an unknown reactance, `base_mismatch_mw` must be within 0.1 MW of the version's measured flow error,
on either side. For every other first version, and every settled one, it must still be below 0.1 MW. The what-if must also list exactly the
version's unknown reactances, which is new. The limits on flows are unchanged.

**Rejected.** A higher limit would weaken every step. Skipping such versions would leave their what-ifs untested.

**Test.** tests/settings/test_moving_equipment.py. With gw-4 late, the new check passed on all 5 such versions that it met.

**Cost.** None in the product. We did not examine whether the estimator could avoid this transient correction of the tie.
