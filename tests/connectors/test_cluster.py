"""Devices of other implementations drive a running cluster through trips and faults."""

import asyncio
import contextlib
import functools
import math
import shutil
import sys
import time
from pathlib import Path

import numpy as np
import pytest

from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.initialization import get_profile_path
from gridtwin.connectors.event_log import EVENT_DTYPE
from gridtwin.connectors.samples import SampleKind
from gridtwin.connectors.service import LogicalGateway, load_service
from gridtwin.connectors.warmup import warm_up_kernels
from gridtwin.model.importers.system import import_system
from gridtwin.model.power_flow import solve_power_flow
from gridtwin.model.sensors import MAX_READING_AGE_US, Position
from gridtwin.model.times import get_system_time_us, parse_time
from gridtwin.protocol.batch import READING_DTYPE
from tests.connectors.devices import ADDRESSES, FaultyPath, Peer
from tests.ingest.harness import wait_until
from tests.polling import TIMEOUT_S, retry_while_unavailable

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples" / "devices"
CLOSED, OPEN = True, False


@pytest.fixture(scope="module")
def small_system():
    """Replaces the grid of `running_cluster`."""
    return import_system(EXAMPLE_DIRECTORY / "case.m", EXAMPLE_DIRECTORY / "sensors.csv", None)


class Field:
    """The true state of the example's grid, and the check of every version that the test sees against it."""

    def __init__(self, grid, peer, operator, noise_sigma=50):
        self._grid, self._peer, self._operator = grid, peer, operator
        self._generator, self._noise_sigma = np.random.default_rng(1), noise_sigma
        self.history = []
        """Of (earliest time, latest time, whether cb-2 is closed) for each operation."""

    @functools.cache  # noqa: B019
    def solve_flow(self, is_closed):
        return solve_power_flow(self._grid, is_from_closed=np.array([True, is_closed, True]))

    def _create_state(self, is_closed):
        flow = self.solve_flow(is_closed)
        analogs = np.array([110_000 * abs(flow.voltage_pu[0]), *1000 * flow.from_power_mva.view(np.float64)])
        return (analogs + self._generator.normal(0, self._noise_sigma, 7)).tolist(), [True, is_closed, True]

    async def operate_breaker(self, *positions):
        start_us = get_system_time_us()
        await self._peer.apply_states([self._create_state(is_closed) for is_closed in positions])
        self.history += [(start_us, get_system_time_us(), is_closed) for is_closed in positions]

    def list_positions(self, start_us, end_us):
        """Return the positions that cb-2 may have had in this time."""
        ends_us = [latest_us for _, latest_us, _ in self.history[1:]] + [math.inf]
        periods = zip(self.history, ends_us, strict=True)
        return {position for (from_us, _, position), until_us in periods if from_us <= end_us and until_us >= start_us}

    async def wait_for_breaker(self, expected):
        """Wait until cb-2 is observed in a position, or with None until all breakers and flows are unknown."""
        deadline_s, start_us = time.monotonic() + TIMEOUT_S, get_system_time_us()
        while True:
            state = await retry_while_unavailable(self._operator.get_state)
            as_of_us = parse_time(state["as_of"])
            positions = [breaker["position"] for breaker in state["breakers"]]
            flows = [branch["p_from_mw"] for branch in state["branches"]]
            if as_of_us > self.history[0][0]:
                self._check_version(as_of_us, positions[1], flows)
            if expected is None:
                is_reached = all(item["label"] == "unknown" for item in positions + flows)
            else:
                is_reached = (positions[1]["value"] == "closed") == expected
                is_reached &= positions[1]["label"] == flows[0]["label"] == "observed"
            if is_reached and as_of_us > start_us:
                return
            assert time.monotonic() < deadline_s, (expected, positions, flows)
            await asyncio.sleep(0.1)
            if expected is not None:
                await self._peer.apply_states([self._create_state(expected)])  # New noise.

    def _check_version(self, as_of_us, position, flows):
        possible = self.list_positions(as_of_us - MAX_READING_AGE_US, as_of_us)
        assert position["value"] is None or (position["value"] == "closed") in possible
        for index, flow in enumerate(flows):
            if flow["value"] is not None:
                error_mw = min(
                    abs(flow["value"] - self.solve_flow(item).from_power_mva[index].real) for item in possible
                )
                assert error_mw <= max(5, 6 * flow["sigma"])


def write_config(directory, system, protocol, port, cluster_config_path):
    rows = zip(system.sensors.id.tolist(), ADDRESSES[protocol], strict=True)
    lines = [f"{name.decode()},north,{address},{'' if b'cb' in name else 0.001}\n" for name, address in rows]
    (directory / "points.csv").write_text("sensor_id,gateway_id,address,scale\n" + "".join(lines))
    shutil.copy(get_profile_path(cluster_config_path, "gateways"), directory)
    (directory / "gateway.toml").write_text(
        f'points = "points.csv"\nprofiles = "gateways.toml"\n'
        f'[[devices]]\nname = "device"\nprotocol = "{protocol}"\nhost = "127.0.0.1"\nport = {port}\n'
    )
    return directory / "gateway.toml"


@pytest.mark.parametrize("protocol", ADDRESSES)
async def test_no_fault_leaves_a_false_value(protocol, running_cluster, small_system, tmp_path, monkeypatch):
    acknowledged = set()

    def record_batch(_, batch):
        for index, value, stamp in np.frombuffer(batch.body, READING_DTYPE).tolist():
            acknowledged.add((index, batch.base_time_us + (stamp >> 8), value))

    monkeypatch.setattr(LogicalGateway, "_count_readings", record_batch)
    warm_up_kernels()
    start_us, profile_path = get_system_time_us(), get_profile_path(running_cluster.config_path, "operator")
    async with Peer(protocol) as peer, FaultyPath(peer.port) as path, OperatorClient(profile_path) as operator:
        field = Field(small_system.grid, peer, operator)
        _, service = load_service(
            write_config(tmp_path, small_system, protocol, path.port, running_cluster.config_path)
        )
        (reader,) = service.readers
        await field.operate_breaker(CLOSED)
        async with service.run():
            await field.wait_for_breaker(CLOSED)
            await field.operate_breaker(OPEN)
            await field.wait_for_breaker(OPEN)

            path.is_cut, cut_us = True, get_system_time_us()
            await field.operate_breaker(*[OPEN, CLOSED] * 100)  # Overflows the event buffer.
            await field.wait_for_breaker(None)
            path.is_cut, repaired_us = False, get_system_time_us()
            await field.wait_for_breaker(CLOSED)

            await peer.kill()
            await field.wait_for_breaker(None)
            await field.operate_breaker(OPEN)
            await field.wait_for_breaker(OPEN)

            loss_count = reader.points.loss_count
            await field.operate_breaker(*[OPEN, CLOSED] * 100)  # An overflow while connected.
            await field.wait_for_breaker(CLOSED)
            assert protocol != "dnp3" or reader.points.loss_count > loss_count

            for position, corrupt in (
                (OPEN, lambda data: data[:1] + b"\x02" + data[2:]),
                (CLOSED, lambda data: data[1:]),
            ):
                path.corrupt = corrupt
                await field.operate_breaker(position)
                await field.wait_for_breaker(position)
                assert path.corrupt is None
        await field.wait_for_breaker(None)
        stored = await operator.read_readings(start_us - 60_000_000, get_system_time_us(), gateway_id="north")

    assert len(acknowledged) > 100
    assert acknowledged <= set(stored[["sensor_index", "event_time_us", "value"]].tolist())
    breaker = stored[stored["sensor_index"] == small_system.sensors.id.tolist().index(b"cb-2")]
    assert breaker[breaker["event_time_us"] <= cut_us + 100_000]["quality"][-1], "the loss is dated back to the cut"
    in_outage = breaker[(breaker["event_time_us"] > cut_us) & (breaker["event_time_us"] < repaired_us)]
    durations_us = np.diff(in_outage["event_time_us"])[in_outage["quality"][:-1] == 0]
    assert (durations_us <= 1).all(), "a buffered position says nothing about a later time"


@pytest.mark.parametrize("protocol", ["iec104", "dnp3"])
async def test_steady_values_stay_observed_and_a_killed_gateway_loses_no_event(
    protocol, running_cluster, small_system, tmp_path
):
    warm_up_kernels()
    profile_path = get_profile_path(running_cluster.config_path, "operator")
    async with Peer(protocol) as peer, OperatorClient(profile_path) as operator, contextlib.AsyncExitStack() as stack:
        field = Field(small_system.grid, peer, operator, noise_sigma=0)
        config_path = write_config(tmp_path, small_system, protocol, peer.port, running_cluster.config_path)

        async def start_gateway():
            process = await asyncio.create_subprocess_exec(
                sys.executable, "-m", "gridtwin", "gateway", "run", config_path
            )
            stack.push_async_callback(kill_gateway, process)
            return process

        async def kill_gateway(process):
            if process.returncode is None:
                process.kill()
                await process.wait()

        def has_received_trip():
            events = np.fromfile(tmp_path / "spool" / "north.events", EVENT_DTYPE, 1000, offset=EVENT_DTYPE.itemsize)
            return ((events["kind"] == SampleKind.DOUBLE) & (events["value"] == Position.OPEN)).any()

        await field.operate_breaker(CLOSED)
        process = await start_gateway()
        await field.wait_for_breaker(CLOSED)
        await asyncio.sleep(MAX_READING_AGE_US / 1e6 + 1)  # The time of each last change is now too old for a reading.
        await field.wait_for_breaker(CLOSED)

        start_us = get_system_time_us() - 1000  # Devices truncate their times to milliseconds.
        await field.operate_breaker(OPEN, CLOSED)
        await wait_until(has_received_trip)
        await kill_gateway(process)
        killed_us = get_system_time_us()
        await field.wait_for_breaker(None)
        await start_gateway()
        await field.wait_for_breaker(CLOSED)
        index, deadline_s = small_system.sensors.id.tolist().index(b"cb-2"), time.monotonic() + TIMEOUT_S
        while True:  # Old readings are replayed after the present state.
            stored = await operator.read_readings(start_us, killed_us, gateway_id="north")
            if Position.OPEN in stored["value"][stored["sensor_index"] == index]:
                break
            assert time.monotonic() < deadline_s, stored
            await asyncio.sleep(0.1)
