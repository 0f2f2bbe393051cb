# Q37: timely heartbeats hide late flows from the review of crew reports

**Found.** An independent, model-run test of the core fixes.
The past state was closed, while the live one stayed `open, inferred`.

**Cause.** `_has_version_used` takes a gateway that was not silent for one whose readings were used.

**Fix.** It also compares the frame of that time at the version's cut and at the head's. A pass now fetches all event times first, and so waits
for one head instead of one for each report and gateway, and estimates each time and area once.

**Test.** `test_late_flows_of_gateways_with_timely_heartbeats_overrule_a_report`.

**Cost.** Two past frames of one area whenever a gateway at an applied report falls silent, and one past state for each review.

## Timely readings of other sensors

They hid late flows too, because only the time of a gateway's newest reading was reviewed. The table now also keeps the time of its newest batch that arrived expired.

**Test.** `test_late_flows_of_gateways_with_a_newer_reading_overrule_a_report`.

**Cost.** One review for each second of a replay by a gateway at an applied report, with the same pauses.

## Readings without claims

The control case, without heartbeats, still kept its report, in the past state too: 0 MW beside two meters that read 47 MW.

**Cause.** A regression of 84971ba. The estimator widens the variances of slowly scanned readings that outlast their gateway, but it tested only
the age of the gateway's reported interval. A batch need not claim one. Current readings of such a gateway got a sigma of 33 MW instead of 0.5 MW,
live too, and could refute nothing. Replaying the cluster's frames through the estimator, with one field changed at a time, showed it.

**Fix.** The reading itself must be over 5 s old.

**Wrong guesses.** That the other wrong reports had exhausted the search; one report is enough. And a second review 0.3 s after the readings:
it helped only where a claim happened to start in between, and is removed.

**Test.** tests/estimation/test_unclaimed_readings.py. `test_a_scanned_reading_loses_weight_once_its_gateway_has_expired` had readings of age 0 from a gateway
that was silent for 6 s; they now have the gateway's age.

**Reruns.** In one, that report was overruled 4 s after the flows arrived. In another it still applied after 8 s, when the script stopped looking. The pause
between passes, of up to 20 s on a loaded node, may explain that; it was not verified.
