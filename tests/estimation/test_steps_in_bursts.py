"""A real step that arrives in a burst of noise."""

from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from tests.estimation.timeline import Timeline, create_ring_system


def run_unchecked_step(noise_factor):
    """Nothing checks q10, which has a deadband. Its error begins while the error of p2 keeps the searches running.

    The other sensors of its gateway have `noise_factor` times their sigma as extra noise for 1.5 s.
    """
    system = create_ring_system(omitted=["q11from", "q11to", "q6", "v10"], substation=(6, 10))
    sensors, random = system.sensors, np.random.default_rng(0)
    is_meter = sensors.id.astype(str) == "q10"
    columns = {"is_on_change": sensors.is_on_change | is_meter, "deadband": np.where(is_meter, 1, sensors.deadband)}
    timeline = Timeline(replace(system, sensors=replace(sensors, **columns)))
    timeline.advance(6)
    is_noisy = (sensors.gateway_index == sensors.gateway_index[is_meter]) & (sensors.sigma > 0)
    for sensor_id, sigma in zip(timeline.sensor_ids[is_noisy], sensors.sigma[is_noisy], strict=True):
        timeline.filters[sensor_id] = partial(random.normal, scale=noise_factor * sigma)
    faults = {"q10": lambda value: value - 20, "p2": lambda value: value - 20}
    timeline.filters |= faults
    timeline.scan_gateway(6)
    timeline.advance(1)
    timeline.filters = faults
    timeline.advance(1)
    timeline.scan_gateway(6)
    timeline.advance(3)
    return timeline


@pytest.mark.parametrize("noise_factor", [0, 12])
def test_sigmas_cover_the_step_of_an_unchecked_meter(noise_factor):
    assert run_unchecked_step(noise_factor).list_lasting_errors() == []
