"""A dispute withholds all switches of a gateway's substations, so a known bad sensor must not start one."""

import msgspec
import numpy as np

from benchmarks.replay.scenario import Replay, parse_options
from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.explanations.disputes import DISPUTE_DTYPE
from gridtwin.model.catalog import get_sensor_keys
from gridtwin.model.sensors import SensorKind
from gridtwin.simulator.demo import _describe_scenario
from tests.estimation.support import create_case, create_system


async def test_load_step_beside_an_old_gross_error_of_the_demo_disputes_no_gateway(tmp_path):
    (path := tmp_path / "demo.toml").write_bytes(msgspec.toml.encode(_describe_scenario(500, False)))
    replay = Replay(parse_options([str(path), "--interval-ms=200", "--lag-ms=170", "--start-s=74", "--end-s=84"]))
    await replay.run()
    assert max(row["unknown_breakers"] for row in replay.rows) < 0.01 * len(replay.simulation.system.breakers)
    assert not any(replay.findings.violation_counts.values())


def test_adopted_dispute_about_a_gateway_without_readings_in_the_region_ends():
    system = create_system(600, 8)
    case, estimator = create_case(system), Estimator(system)
    case.estimate(estimator, is_live=True)
    (key,), explainer = get_sensor_keys(system, np.array([len(system.sensors) - 1])), estimator.get_area(0).explainer
    explainer.adopt_disputes(np.array([(key, case.as_of_us, case.as_of_us, 10**7)], DISPUTE_DTYPE).tobytes())
    case = create_case(system, 1, time_s=1)
    case.value[np.argmax(system.sensors.kind == SensorKind.P_FLOW_MW)] += 100
    case.estimate_after_search(estimator)
    assert not explainer.encode_disputes()
