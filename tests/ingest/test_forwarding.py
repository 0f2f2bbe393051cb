"""The scan by which a log node forwards the readings of a moved gateway."""

import asyncio
from dataclasses import replace
from unittest.mock import Mock

import numpy as np

from gridtwin.errors import UnavailableError
from gridtwin.ingest.moved_gateways import BatchCopier
from gridtwin.ingest.points import GatewayPoints
from gridtwin.telemetry.messages import STORED_READING_DTYPE
from gridtwin.telemetry.queries import ReadingPage, TelemetryQueries
from tests.polling import TIMEOUT_S

ACTIVATION_US = 10**15


async def list_scans(monkeypatch, system, next_system):
    """Return the model and `start_us` of each scan. The first is refused, because `next_system` has become active."""
    scans = []

    async def read_readings(queries, _, start_us, *__):
        scans.append((queries.catalog.system, start_us))
        if len(scans) == 1:
            raise UnavailableError("the request is for an earlier model")
        return ReadingPage(np.zeros(0, STORED_READING_DTYPE), None)

    monkeypatch.setattr(TelemetryQueries, "read_readings", read_readings)
    async with asyncio.timeout(TIMEOUT_S):
        await BatchCopier(Mock(), Mock()).forward_readings(
            GatewayPoints(system), [0], ACTIVATION_US, ACTIVATION_US, lambda: next_system if scans else system
        )
    return scans


async def test_a_retry_uses_the_model_that_has_become_active(small_system, monkeypatch):
    next_system = replace(small_system)
    assert (await list_scans(monkeypatch, small_system, next_system))[1][0] is next_system


async def test_the_scan_covers_the_longest_scan_period(small_system, monkeypatch):
    count = len(small_system.sensors)
    sensors = replace(small_system.sensors, scan_period_s=np.full(count, 30.0), is_on_change=np.zeros(count, np.bool_))
    system = replace(small_system, sensors=sensors)
    assert (await list_scans(monkeypatch, system, system))[0][1] <= ACTIVATION_US - 30_000_000
