"""Schedules on a participant's wall clock, and that clock's offset from the cluster's."""

import asyncio
from typing import Protocol

import numpy as np

from gridtwin.client.operator import OperatorClient
from gridtwin.errors import UnavailableError
from gridtwin.model.times import get_system_time_us, parse_time
from gridtwin.protocol.operator import VersionStatus
from gridtwin.simulator.simulation import Simulation

OFFSET_SAMPLE_COUNT = 8


async def sleep_until(time_us: int) -> None:
    await asyncio.sleep(max(0.0, (time_us - get_system_time_us()) / 1e6))


async def measure_clock_offset_ms(client: OperatorClient) -> float | None:
    """Return this machine's clock minus the cluster's, from the status request with the shortest round trip."""
    samples = []
    for _ in range(OFFSET_SAMPLE_COUNT):
        sent_at_us = get_system_time_us()
        try:
            status = await client.get_typed("/v1/status", {}, VersionStatus)
        except UnavailableError:
            break
        received_at_us = get_system_time_us()
        cluster_time_us = parse_time(status.as_of) + status.age_s * 1e6
        samples.append((received_at_us - sent_at_us, (sent_at_us + received_at_us) / 2 - cluster_time_us))
    return round(min(samples)[1] / 1000, 1) if samples else None


def get_request_times_us(simulation: Simulation, requests_per_s: float) -> list[int]:
    """Return evenly spaced times from the start of the query load to the end of the run."""
    start_us = simulation.start_time_us + simulation.scenario.get_offset_us(simulation.scenario.clients.load_start_s)
    return list(range(start_us, simulation.end_us, round(1e6 / requests_per_s))) if requests_per_s else []


class Timeline(Protocol):
    measurement_start_us: int


def format_offset(timeline: Timeline, time_us: int | np.integer) -> str:
    """Return a time as seconds after the warm-up, as scenarios state it."""
    return f"t={(time_us - timeline.measurement_start_us) / 1e6:.2f}s"
