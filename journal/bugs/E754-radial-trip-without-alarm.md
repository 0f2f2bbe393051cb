# E754: a substation that lost its only line had no `loss_of_supply` alarm

**Found by** an independent, model-run test on a cluster with three fully metered node-breaker substations. It is older than `reported_dead` for unmeasured outages.

**Symptom.** The breaker at the source's end of a radial line opened, and all telemetry was correct. For the remaining 22 s, the dead substation's nodes were `topology_unknown`.
The only alarm was `unknown_region`, of medium priority.

**Cause.** A closed status whose far end has opened is doubted until flows confirm it, which a dead line cannot do. The doubt passes to the group's switches,
and nodes behind unknown switches lose their section's energization, although the estimator has that section dead.

**Fix.** In both forms of a group, the busbar and the injections of such a section are `reported_dead`. They stay unknown, and raise the alarm.

**Test.** `tests/topology/test_radial_trips.py`. The cluster's script has the alarm in its second sample, about 2 s after the trip.

**Open.** The substation's correct statuses stay unknown while it is dead, and a busbar with a dead voltage reading could be shown as de-energized.
