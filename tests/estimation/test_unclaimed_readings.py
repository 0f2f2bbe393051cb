"""Gateways that send current readings, but no reported intervals."""

import numpy as np

from gridtwin.estimation.local import estimate_frames
from gridtwin.model.frame import NO_AGE_US, Evidence
from gridtwin.model.sensors import Position, SensorKind
from gridtwin.model.state import Reason
from tests.estimation.support import AS_OF_US, create_case, create_system


def test_current_flows_without_claims_keep_their_sigmas_and_refute_a_crew_report():
    system = create_system(120, 1)
    case = create_case(system)
    case.is_present[system.sensors.kind == SensorKind.BREAKER] = False
    flows_mw = np.abs(case.branch_truth[system.breakers.branch_index, 0])
    breaker = np.argsort(flows_mw)[len(flows_mw) // 4]
    (frame,) = case.get_frames()
    frame.breakers["evidence"][breaker], frame.breakers["position"][breaker] = Evidence.OVERRIDE, Position.OPEN
    claimed = estimate_frames(system, [frame], AS_OF_US)
    frame.gateway_age_us[:] = NO_AGE_US
    unclaimed = estimate_frames(system, [frame], AS_OF_US)
    for row in (claimed.breakers[breaker], unclaimed.breakers[breaker]):
        assert (row["position"], row["reason"]) == (Position.CLOSED, Reason.INFERRED_FROM_FLOWS)
    np.testing.assert_allclose(unclaimed.branches["sigma"], claimed.branches["sigma"], rtol=0.01)


def test_current_readings_do_not_expire_with_the_last_claim_of_their_gateway():
    system = create_system(120, 1)
    (frame,) = create_case(system).get_frames()
    states = []
    for claim_age_us in (NO_AGE_US, 4_500_000):
        frame.gateway_age_us[:] = claim_age_us
        states.append(estimate_frames(system, [frame], AS_OF_US, is_live=True))
    for state in states:
        assert (state.breakers["reason"] == Reason.MEASURED).all()
    np.testing.assert_array_equal(states[0].branches["label"], states[1].branches["label"])


def test_a_crew_report_does_not_expire_with_the_last_claim_of_its_gateway():
    system = create_system(120, 1)
    (frame,) = create_case(system).get_frames()
    frame.breakers["evidence"][0] = Evidence.OVERRIDE
    for claim_age_us in (3_500_000, 4_500_000, 5_500_000):
        frame.gateway_age_us[:] = claim_age_us
        assert estimate_frames(system, [frame], AS_OF_US, is_live=True).breakers["reason"][0] == Reason.OVERRIDE
