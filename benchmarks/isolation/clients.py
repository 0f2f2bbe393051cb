"""A gateway, a viewer and an operator that send the most that they can, and ignore every retry delay."""

import asyncio
import contextlib
import itertools
import random
from collections import Counter

import aiohttp
import numpy as np
import uvloop

from gridtwin.cli.credentials import RoleName, issue_credential
from gridtwin.cluster.initialization import get_profile_path
from gridtwin.model.sensors import Quality, SensorKind
from gridtwin.model.storage import load_system
from gridtwin.model.times import format_time, get_system_time_us
from gridtwin.protocol import gateway as wire
from gridtwin.protocol.batch import MAX_READING_COUNT, READING_DTYPE, Batch, encode_batch
from gridtwin.runtime.config_file import load_config
from gridtwin.runtime.process import raise_open_file_limit
from gridtwin.runtime.profile import load_gateway_profiles, load_profile

CONNECTIONS_PER_NODE = 8
SOCKETS_PER_NODE = 256
REQUESTS_IN_FLIGHT = 16
"""For each route and API node."""
PHASE_S = 6.0
LIVE_AGE_US = 4_800_000
"""The flood is still evidence by its age, but older than the gateway's real readings, which the checks rely on."""


class Gateway:
    """Its behaviours take turns, because they compete for the gateway's connections."""

    behaviours = ("large_batches", "small_batches", "replay", "reconnection")

    def __init__(self, system, gateway_id, profile):
        self.counts = Counter()
        self._gateway_id, self._profile = gateway_id, profile
        gateway = system.sensors.gateway_id.tolist().index(gateway_id.encode())
        rows = slice(*system.gateway_sensor_start[gateway : gateway + 2])
        is_periodic = (system.sensors.kind[rows] != SensorKind.BREAKER) & ~system.sensors.is_on_change[rows]
        body = np.zeros(MAX_READING_COUNT, READING_DTYPE)
        body["wire_index"] = np.resize(np.flatnonzero(is_periodic), len(body))
        body["value"] = np.random.default_rng(1).normal(size=len(body))
        body["stamp"] = np.arange(len(body)) << 8 | int(Quality.TEST)
        self._body = body.tobytes()

    async def run(self, behaviours):
        for behaviour in itertools.cycle(behaviours):
            addresses = self._profile.addresses * CONNECTIONS_PER_NODE
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(PHASE_S):
                    await asyncio.gather(*(self._keep_connected(address, behaviour) for address in addresses))

    async def _keep_connected(self, address, behaviour):
        hello = wire.Hello(
            self._gateway_id, self._profile.credential, "replay" if behaviour == "replay" else "live", True
        )
        while True:
            ssl_context = self._profile.get_ssl_context(address)
            reader, writer = await asyncio.open_connection(address.host, address.port, ssl=ssl_context)
            responses = None
            try:
                writer.write(wire.encode_control(hello))
                await reader.read(1 << 20)
                self.counts["connections"] += 1
                responses = asyncio.create_task(self._discard_responses(reader))
                while behaviour != "reconnection":
                    writer.write(data := self._create_messages(behaviour))
                    await writer.drain()
                    await asyncio.sleep(0)
                    self.counts[f"{behaviour}_bytes"] += len(data)
            except ConnectionError:
                pass
            finally:
                writer.transport.abort()
                if responses is not None:
                    responses.cancel()

    async def _discard_responses(self, reader):
        with contextlib.suppress(ConnectionError):
            while await reader.read(1 << 20):
                pass

    def _create_messages(self, behaviour):
        now_us = get_system_time_us()
        if behaviour == "small_batches":
            return encode_batch(Batch(self._body[: READING_DTYPE.itemsize], now_us - LIVE_AGE_US), 0, now_us) * 1000
        if behaviour == "replay":
            batch = Batch(self._body, now_us - random.randrange(10**8, 10**10))
            return wire.encode_control(wire.Backlog(10**12)) + encode_batch(batch, 0, now_us)
        return encode_batch(Batch(self._body, now_us - LIVE_AGE_US), 0, now_us)


class Viewer:
    """All behaviours run at once, on every API node."""

    behaviours = ("sockets", "exports", "status", "readings", "history", "forbidden")

    def __init__(self, system, profile):
        self.counts = Counter()
        self._system, self._profile = system, profile

    async def run(self, behaviours):
        connector = aiohttp.TCPConnector(limit=0, ssl=self._profile.get_ssl_context(self._profile.addresses[0]) or True)
        headers = {"Authorization": f"Bearer {self._profile.credential}"}
        async with aiohttp.ClientSession(connector=connector, headers=headers) as session, asyncio.TaskGroup() as group:
            for url, behaviour in itertools.product(map(self._profile.get_url, self._profile.addresses), behaviours):
                for _ in range(SOCKETS_PER_NODE if behaviour == "sockets" else REQUESTS_IN_FLIGHT):
                    group.create_task(self._repeat_behaviour(session, url, behaviour))

    async def _repeat_behaviour(self, session, url, behaviour):
        while True:
            try:
                if behaviour == "sockets":
                    await self._follow_grid(session, url)
                else:
                    method, path, body = self._create_request(behaviour)
                    async with session.request(method, url + path, json=body) as response:
                        async for _ in response.content.iter_any():
                            pass
                    self.counts[f"{behaviour}_{response.status}"] += 1
            except (aiohttp.ClientError, OSError):
                self.counts[f"{behaviour}_errors"] += 1

    async def _follow_grid(self, session, url):
        async with session.ws_connect(url + "/v1/subscribe", max_msg_size=0) as socket:
            await socket.send_json({"type": "subscribe", "request_id": 1})
            async for _ in socket:
                self.counts["updates"] += 1
                for _ in range(20):
                    await socket.send_json({"type": "acknowledge", "request_id": 1, "version": 2**40})

    def _create_request(self, behaviour):
        now_us = get_system_time_us()
        period = f"start={format_time(now_us - 60 * 10**6)}&end={format_time(now_us)}"
        gateway_id = random.choice(self._system.sensors.gateway_id[:20]).decode()
        paths = {
            "exports": ["/v1/state", "/v1/state?format=csv", "/v1/encoded-state", "/v1/gateways?limit=100000"],
            "status": ["/v1/status", "/v1/overrides", "/openapi.json"],
            "readings": [
                f"/v1/readings?{period}&gateway_id={gateway_id}&limit=2000",
                f"/v1/checksums?{period}&interval_us=60000000&format=npy",
            ],
            "history": [f"/v1/history/encoded-state?time={format_time(now_us - random.randrange(2 * 10**6, 10**7))}"],
        }
        if behaviour == "forbidden":
            return "POST", "/v1/overrides", {"reason": "x" * 8000}
        return "GET", random.choice(paths[behaviour]), None


class Operator(Viewer):
    behaviours = ("overrides", "what_ifs", "sessions")

    def _create_request(self, behaviour):
        if behaviour == "overrides":  # Withdrawals, because a suppression makes values unknown by design.
            sensor_id = random.choice(self._system.sensors.id).decode()
            body = {"kind": "suppression", "sensor_id": sensor_id, "reason": "benchmark", "duration_s": 0}
            return "POST", "/v1/overrides", body
        if behaviour == "what_ifs":
            action = {"type": "lose_branch", "id": int(random.choice(self._system.grid.branches.id))}
            return "POST", "/v1/what-ifs", {"actions": [action]}
        return random.choice(["POST", "DELETE"]), "/v1/session", None


def run_client(config_path, specification, delay_s, duration_s):
    raise_open_file_limit()
    config = load_config(config_path)
    system = load_system(config.model_path)
    role, _, behaviours = specification.partition(":")
    if role == "gateway":
        client = Gateway(system, *load_gateway_profiles(get_profile_path(config_path, "gateways")).popitem())
    else:
        name = f"misbehaving-{role}"
        issue_credential(config_path, name, RoleName(role), path := get_profile_path(config_path, name))
        client = {"viewer": Viewer, "operator": Operator}[role](system, load_profile(path))

    async def send_until_timeout():
        await asyncio.sleep(delay_s)  # The burst that each limit permits must not fall into the warm-up.
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(client.run(behaviours.split("+") if behaviours else client.behaviours), duration_s)

    uvloop.run(send_until_timeout())
    print(f"  {specification} sent {dict(sorted(client.counts.items()))}", flush=True)
