"""A participant that polls every API node over plain HTTP, adds the scenario's query load, and checks exports."""

import asyncio
import contextlib
from pathlib import Path

import aiohttp
import msgspec
import numpy as np

from gridtwin.client.operator import OperatorClient
from gridtwin.errors import GridtwinError
from gridtwin.model.times import get_system_time_us, parse_time
from gridtwin.protocol.subscription import SUBSCRIPTION_PATH, Subscribe
from gridtwin.simulator.simulation import Simulation
from gridtwin.verification.check_documents import check_csv_export, check_state_document, find_differences
from gridtwin.verification.clock import sleep_until
from gridtwin.verification.history_queries import HistoryLoad
from gridtwin.verification.late_readings import LateReadingProbe
from gridtwin.verification.records import POLL_DTYPE, ProberRecord
from gridtwin.verification.soak import get_retained_start_us
from gridtwin.verification.summary import Findings
from gridtwin.verification.what_ifs import WhatIfLoad

POLL_INTERVAL_S = 0.1
POLL_TIMEOUT_S = 60.0
"""Long enough to receive the late answer of a node that was paused."""


class Prober:
    """`other_client` prefers another API node than `client`. `profiles_path` has the gateways' credentials."""

    def __init__(
        self, simulation: Simulation, client: OperatorClient, other_client: OperatorClient, profiles_path: Path
    ) -> None:
        self._simulation, self._client = simulation, client
        self._generator = np.random.default_rng([simulation.seed, 1])
        self._polls: list[tuple[int, int, int, int, int, bool]] = []
        self._findings = Findings()
        self._loads: list[WhatIfLoad | HistoryLoad | LateReadingProbe] = []
        clients = simulation.scenario.clients
        if clients.what_ifs_per_s or clients.what_if_burst_count:
            self._loads.append(WhatIfLoad(simulation, client, self._findings))
        if clients.history_queries_per_s:
            self._loads.append(HistoryLoad(simulation, client, other_client, self._findings))
            self._loads.append(LateReadingProbe(simulation, client, profiles_path, self._findings))

    async def record(self) -> ProberRecord:
        simulation, clients = self._simulation, self._simulation.scenario.clients
        await sleep_until(simulation.start_time_us)
        async with asyncio.TaskGroup() as group:
            for load in self._loads:
                group.create_task(load.run())
            tasks = [group.create_task(self._poll(index)) for index in range(len(self._client.urls))]
            tasks += [group.create_task(self._stop_reading(index)) for index in range(clients.stalled_count)]
            await sleep_until(simulation.end_us)
            for task in tasks:
                task.cancel()
        checks = [load.check() for load in self._loads]
        if polls := [poll for poll in self._polls if poll[3] >= get_retained_start_us(simulation)]:
            checks.append(self._check_exports(polls[len(polls) // 2][2]))
        await asyncio.gather(*checks)
        for load in self._loads:
            if isinstance(load, HistoryLoad):
                load.check_values()
        return ProberRecord(np.array(self._polls, POLL_DTYPE), self._findings)

    async def _poll(self, node_index: int) -> None:
        """Request the status as `curl` would: from one node, without retries and without a version token."""
        url = self._client.urls[node_index] + "/v1/status?areas=0"
        while True:
            await asyncio.sleep(POLL_INTERVAL_S * self._generator.uniform(0.5, 1.5))
            sent_at_us = get_system_time_us()
            with contextlib.suppress(aiohttp.ClientError, OSError):
                async with asyncio.timeout(POLL_TIMEOUT_S), self._client.session.get(url) as response:
                    body = await response.read()
                if response.ok:
                    status = msgspec.json.decode(body)
                    version, as_of_us = status["version"], parse_time(status["as_of"])
                    self._polls.append(
                        (node_index, sent_at_us, version, as_of_us, get_system_time_us(), status["stale"])
                    )

    async def _stop_reading(self, index: int) -> None:
        """Subscribe to the whole grid and never read."""
        simulation, urls = self._simulation, self._client.urls
        await sleep_until(simulation.measurement_start_us + round(simulation.scenario.clients.load_start_s * 1e6))
        with contextlib.suppress(aiohttp.ClientError, OSError):
            url = urls[index % len(urls)] + SUBSCRIPTION_PATH
            timeout = aiohttp.ClientWSTimeout(None, 0.1)
            async with self._client.session.ws_connect(url, max_msg_size=0, timeout=timeout) as socket:
                await socket.send_str(msgspec.json.encode(Subscribe(1)).decode())
                await asyncio.Event().wait()

    async def _check_exports(self, version: int) -> None:
        system, findings = self._simulation.system, self._findings
        areas = [int(self._generator.integers(system.partition.area_count))]
        context = f"the export of version={version} for {areas=}"
        try:
            document = await self._client.get_state(areas, version=version)
            update = await self._client.get_update(areas, version=version)
            content = await self._client.export_state("csv", areas, version=version)
        except GridtwinError as error:
            findings.add_violation("P6", f"{context} is unreadable: {error}")
            return
        check_state_document(document, context, findings)
        check_csv_export(content, version, context, findings)
        for difference in find_differences(system, document, update):
            findings.add_violation("P6", f"{context} differs from its encoded form: {difference}")
