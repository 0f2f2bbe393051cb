# E143, E144: two cluster tests fail on overloaded cores (E144 is fixed)

Both failed in one full run at a load average near 100. E144 is a fault of the estimator. The cause of E143 is unknown, and it has no deterministic test.

**E143.** In `test_transfer_split_stuck_status_and_hand_operated_coupler`, a version at least 2 s after a busbar transfer with a stuck status
failed `assert_no_false_value`. Eight further runs on overloaded cores passed. The test checks one version, so the duration of the false value
is unknown. Untested hypothesis: the gateways stalled, and the version's as-of time was 2 s after the transfer although some of its readings preceded it.

**E144.** In `test_a_line_with_a_flow_is_not_drawn_as_open`, a line without status sensors is open in the model and carries a flow. After a cold start,
the console showed no value of that flow for 120 s. Of 9 further runs on overloaded cores, 8 failed, 4 of them at that wait. In the other 4, the flow
had a value at first, and the one-line diagram still drew the line as open when the assertion timed out. Gateways logged pauses in the
failed runs.

`tests/estimation/test_cold_start.py` reproduces E144 with the estimator alone. Each of the 12 gateways was left out of the first three frames in turn.
Without gateway index 6, the flow of 78 MW was published as 0 with the reason `BREAKER_OPEN`, and 9 sensors were rejected. Nine frames after that gateway's start,
the flow was still unknown (`TOPOLOGY_UNKNOWN`). Without any other gateway, the third frame had the correct flow. The responsible code has not been located.

The order of the gateways' starts is not the only trigger. With two copies of the console test on two cores, four of four runs failed when the line's metering gateways started first,
and none of four ended within 110 s when all gateways started together. Searches that get too little time may be another. The console test now tests only the console: the cluster's model has the line
closed, and the page is served one that has it open. No test on a cluster covers the estimator's part.

## The fix of E144

- **The false 0** was the model's status alone. The line's own meters were at the late gateway, and the search preferred nine wrong sensors to a closed line. The model's `open` now
  counts as no report while the branch has a P sensor without a reading (`network/reports.py`).
- **The lasting unknown** was a dispute: the late gateway had shown no change since the misfit began, so it counted as frozen. A gateway's first report now counts as a change.

The test now also requires every version to be right. It costs the exact zero of such a line while its meters are silent. The console test on overloaded cores was not repeated. E143 stays open.
