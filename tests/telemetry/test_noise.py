"""The noise factor at the edges of a burst, and scatter that is no noise."""

import numpy as np

from gridtwin.model.sensors import Readings, SensorKind
from gridtwin.telemetry.offline import build_frames


def find_busiest_sensors(system):
    sensors = system.sensors
    is_analog = (sensors.kind != SensorKind.BREAKER) & (sensors.kind != SensorKind.ANGLE_DEG)
    return np.flatnonzero(is_analog & (sensors.gateway_index == np.bincount(sensors.gateway_index).argmax()))


def fuse_readings(system, sensor_index, time_us, value):
    frames = build_frames(system, Readings(sensor_index, time_us, value, np.zeros(len(value), np.uint8)), 0)
    return np.concatenate([frame.quantities for frame in frames]), sum(len(frame.excluded) for frame in frames)


def test_the_few_readings_of_the_newest_period_share_the_factor_of_their_burst(small_system):
    index = find_busiest_sensors(small_system)
    target, sigma = small_system.sensor_target_index[index], small_system.sensors.sigma[index]
    single = np.flatnonzero(np.bincount(target)[target] == 1)[0]
    time_us = np.where(np.arange(len(index)) == single, 0, -200_000)
    quantities, _ = fuse_readings(small_system, index, time_us, np.random.default_rng(1).normal(0, 2.6 * sigma))
    assert quantities["variance"][target[single]] > 4 * sigma[single] ** 2


def test_sensors_with_different_wrong_scales_lose_the_vote_instead_of_passing_as_noise(small_system):
    index, random = find_busiest_sensors(small_system), np.random.default_rng(1)
    target, sigma = small_system.sensor_target_index[index], small_system.sensors.sigma[index]
    min_sigma = np.full(target.max() + 1, np.inf)
    np.minimum.at(min_sigma, target, sigma)
    true_value = (min_sigma * np.exp(random.uniform(np.log(10), np.log(200), len(min_sigma))))[target]
    value = random.normal(true_value * random.choice([0.5, 0.8, 1.25, 2.0], len(index)), sigma)
    assert fuse_readings(small_system, index, np.zeros(len(index), np.int64), value)[1] > 0.2 * len(index)
