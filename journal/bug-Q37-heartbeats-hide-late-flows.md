# Q37: timely heartbeats hide late flows from the review of crew reports

**Found.** An independent, model-run test of the core fixes.
The past state was closed, while the live one stayed `open, inferred`.

**Cause.** `_has_version_used` takes a gateway that was not silent for one whose readings were used.

**Fix.** It also compares the frame of that time at the version's cut and at the head's. A pass now fetches all event times first, and so waits
for one head instead of one for each report and gateway, and estimates each time and area once.

That alone passed the test but not the first case: there, the past state at the exact time of the readings kept the report, while one 200 ms later
refuted it. The reason was not found. The review therefore also tests a state 0.3 s later; only that case covers this.

**Test.** `test_late_flows_of_gateways_with_timely_heartbeats_overrule_a_report`.

**Cost.** Two past frames of one area whenever a gateway at an applied report falls silent, and two past states for each review.

**Remains**, by reading. Only the time of a gateway's newest reading is reviewed, so timely readings of its other sensors hide late flows.

In one cluster case with ten other reports, eight of them wrong, late flows still did not overrule a report within 35 s. The past state at their time
keeps the report too. The cause was not found, and the case has no test.
