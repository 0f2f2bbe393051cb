"""A small cluster under load, with the clients' own record of what was acknowledged and shown."""

import asyncio
import contextlib
import hashlib
import os
import random
import shutil
import signal
import time
from collections import defaultdict
from pathlib import Path

import numpy as np

from gridtwin.client.gateway import GatewayClient
from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.initialization import get_profile_path
from gridtwin.errors import GridtwinError, UnavailableError
from gridtwin.model.times import get_system_time_us, parse_time
from gridtwin.protocol.batch import READING_DTYPE
from gridtwin.protocol.what_if import Action
from gridtwin.runtime.profile import load_gateway_profiles
from gridtwin.verification.model_edits import EditedModel
from tests.rollout.support import SteadyField, run_command, save_model


def compute_digest(update):
    digest = hashlib.sha256(update.model_hash.encode())
    for area in sorted(update.areas):
        digest.update(update.get_state(area).buses["value"].tobytes())
    return digest.hexdigest()


class Trial:
    def __init__(self, supervisor, system, directory, seed):
        self.supervisor, self.system, self.directory = supervisor, system, directory
        self.config_path, self.data_directory = supervisor.config_path, Path(supervisor.config.data_directory)
        self.seed, self.random, self.start_us = seed, random.Random(seed), get_system_time_us()
        self.model = self.original = EditedModel(system.grid, system.sensors)
        self.values = SteadyField(system, self.config_path, directory).values
        self.gateways, self.tasks, self.violations = {}, [], []
        self.acknowledged = defaultdict(set)
        """For each gateway ID, (sensor ID, event time, value)."""
        self.shown, self.answers, self.jobs = {}, {}, {}
        self._sensor_ids = defaultdict(dict)

    def log(self, *words):
        print(f"{(get_system_time_us() - self.start_us) / 1e6:6.1f}", *words, flush=True)

    def report_violation(self, message):
        self.violations.append(message)
        self.log("VIOLATION", message)

    def connect(self, timeout_s=10):
        return OperatorClient(get_profile_path(self.config_path, "operator"), timeout_s=timeout_s)

    async def start_gateway(self, gateway_id):
        def record_batch(batch):
            ids = self._sensor_ids[gateway_id]
            for index, value, stamp in np.frombuffer(batch.body, READING_DTYPE).tolist():
                self.acknowledged[gateway_id].add((ids[index], batch.base_time_us + (stamp >> 8), value))

        def record_table():
            self._sensor_ids[gateway_id] |= {i: name for i, name in enumerate(client._buffer.sensors.ids) if name}

        client = GatewayClient.from_profile(
            gateway_id,
            load_gateway_profiles(get_profile_path(self.config_path, "gateways"))[gateway_id],
            spool_directory=self.directory / "spools" / gateway_id,
            on_acknowledged=record_batch,
            on_connected=record_table,
            on_rejected=lambda _, rejection: self.report_violation(f"{gateway_id} was rejected: {rejection}"),
        )
        self.gateways[gateway_id] = await client.__aenter__()

    async def _report_forever(self):
        while True:
            for gateway_id, client in list(self.gateways.items()):
                for sensor_id in self.values[gateway_id].keys() & set(client.sensor_ids):
                    client.report(sensor_id, self.values[gateway_id][sensor_id])
            await asyncio.sleep(0.7)

    async def _subscribe_forever(self):
        while True:
            try:
                async with self.connect() as client, client.subscribe() as updates:
                    async for update in updates:
                        digest = compute_digest(update)
                        if self.shown.setdefault(update.version, digest) != digest:
                            self.report_violation(f"P6: version {update.version} has two contents")
            except GridtwinError as error:
                self.log("subscription ended:", repr(error)[:200])
                await asyncio.sleep(1)

    async def _poll_forever(self):
        """Each request comes from a new client, which sends no token."""
        while True:
            highest_version = max(self.shown, default=0)
            with contextlib.suppress(UnavailableError):
                async with self.connect(2) as client:
                    if (version := (await client.get_status()).version) < highest_version:
                        self.report_violation(f"P6: {version=} after {highest_version=}")
            await asyncio.sleep(0.3)

    async def _ask_forever(self):
        while True:
            await asyncio.sleep(3)
            try:
                async with self.connect(5) as client:
                    status = await client.get_status()
                    end_us = min(get_system_time_us() - 2_000_000, await self._get_as_of_us(client, status.version))
                    key = self.random.randint(max(end_us - 20_000_000, self.start_us), end_us), status.version
                    self.answers[key] = hashlib.sha256(await client.export_past_state(*key)).digest()
                    if len(self.answers) % 3 == 0:
                        job = await client.run_what_if([Action("lose_branch", 5)], version=status.version)
                        self.jobs[status.version] = job
            except (UnavailableError, ValueError):
                pass
            except GridtwinError as error:
                self.log("query failed:", repr(error)[:200])

    async def _get_as_of_us(self, client, version):
        return parse_time((await client.get_version(version)).as_of)

    def get_loops(self):
        return self._report_forever, self._subscribe_forever, self._poll_forever, self._ask_forever

    async def start(self):
        await asyncio.gather(*map(self.start_gateway, self.values))
        self.tasks = [asyncio.create_task(loop()) for loop in self.get_loops()]
        await self.wait_for_versions()
        await asyncio.sleep(5)

    async def stop(self):
        for task in self.tasks:
            if task.done() and not task.cancelled():
                self.report_violation(f"a client failed: {task.exception()!r}")
            task.cancel()
        await asyncio.gather(*(client.close() for client in self.gateways.values()))

    async def wait_for_versions(self, timeout_s=60):
        start_s, count = time.monotonic(), len(self.shown)
        while len(self.shown) < count + 5:
            if time.monotonic() - start_s > timeout_s:
                return self.report_violation(f"no versions for {timeout_s=}")
            await asyncio.sleep(0.1)
        return self.log(f"versions after {time.monotonic() - start_s:.1f} s")

    async def run_command(self, *arguments, options=()):
        status, output = await run_command(*arguments, self.config_path, *options)
        self.log(*arguments, *options, "->", status, output[-1500:] if status else output.strip().splitlines()[-1:])
        return status

    async def apply_model(self, model, *options):
        path = save_model(model, self.directory / "next")
        if (status := await self.run_command("model", "apply", options=("--model", path, *options))) == 0:
            self.model = model
        return status

    async def kill_nodes(self, *names):
        self.log("kill", *names)
        await asyncio.to_thread(self.supervisor.processes.stop, list(names), signal.SIGKILL)

    async def start_nodes(self, *names):
        self.log("start", *names)
        await asyncio.to_thread(self.supervisor.processes.start, list(names))

    def get_names(self, *roles):
        return [node.name for node in self.supervisor.nodes if not roles or node.role in roles]

    def save_image(self, name):
        """Return a copy of the node's directory, as a snapshot of its disk would be."""
        pids = [pid for key, pid in self.supervisor.get_pids().items() if key.split(".")[0] == name]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(0.02)
        image = shutil.copytree(self.data_directory / name, self.directory / f"image-{time.time_ns()}")
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
        return image

    def restore_image(self, name, image):
        self.log("restore image of", name)
        shutil.rmtree(self.data_directory / name, ignore_errors=True)
        shutil.copytree(image, self.data_directory / name)

    async def check_readings(self, may_refuse=False, sensor_ids=()):
        """P1 and P2. With `may_refuse`, a read must be complete or refused."""
        expected = {name: set(rows) for name, rows in self.acknowledged.items()}
        filters = [{"gateway_id": name} for name in expected] + [{"sensor_id": name} for name in sensor_ids]
        # A log node paces its scans, so the timeout of each request would otherwise have to cover all of them.
        semaphore = asyncio.Semaphore(len(filters) if may_refuse else 4)

        async def check_filter(selector):
            rows = [
                row[1:]
                for name, group in expected.items()
                if selector.get("gateway_id", name) == name
                for row in group
                if selector.get("sensor_id", row[0]) == row[0]
            ]
            try:
                async with semaphore, self.connect(5 if may_refuse else 30) as client:
                    stored = await client.read_readings(self.start_us, get_system_time_us(), **selector)
            except GridtwinError as error:
                if not (may_refuse and isinstance(error, UnavailableError)):
                    self.report_violation(f"P1: {selector} is refused: {error!r}")
                return 1
            found = set(zip(stored["event_time_us"].tolist(), stored["value"].tolist(), strict=True))
            if missing := set(rows) - found:
                times_s = [round((function(missing)[0] - self.start_us) / 1e6, 2) for function in (min, max)]
                self.report_violation(f"P1: {selector} lacks {len(missing)} of {len(rows)} readings, at {times_s}")
            if len(np.unique(stored[["event_time_us", "sensor_index"]])) < len(stored):
                self.report_violation(f"P2: {selector} has a reading twice")
            return 0

        refused_count = sum(await asyncio.gather(*map(check_filter, filters)))
        self.log(f"checked {sum(map(len, expected.values()))} readings; {refused_count} of {len(filters)} refused")

    async def wait_for_health(self, timeout_s=45):
        deadline_s = time.monotonic() + timeout_s
        while (result := await run_command("cluster", "status", self.config_path))[0]:
            if time.monotonic() > deadline_s:
                await self.run_command("log", "status")
                return self.report_violation(f"not healthy after {timeout_s=}:\n{result[1]}")
        return self.log("healthy")

    async def check_everything(self, sensor_ids=()):
        await self.wait_for_health()
        for task in self.tasks[::3]:
            task.cancel()
        for gateway_id, client in self.gateways.items():
            try:
                await client.drain(20)
            except GridtwinError as error:
                self.report_violation(f"{gateway_id} cannot drain: {error!r}")
        await self.check_readings(sensor_ids=sensor_ids)
        versions = sorted(self.shown)
        async with self.connect(20) as client:
            checks = [("version", version) for version in versions[:: max(1, len(versions) // 120)]]
            checks += [("answer", key) for key in self.answers] + [("what-if", key) for key in self.jobs]
            for kind, key in checks:
                try:
                    if kind == "version":
                        is_equal = compute_digest(await client.get_update(version=key)) == self.shown[key]
                    elif kind == "answer":
                        is_equal = hashlib.sha256(await client.export_past_state(*key)).digest() == self.answers[key]
                    else:
                        job = await client.run_what_if([Action("lose_branch", 5)], version=key)
                        is_equal = (job.status, job.result) == (self.jobs[key].status, self.jobs[key].result)
                except GridtwinError as error:
                    self.report_violation(f"P8: {kind} {key} is refused: {error!r}")
                    if isinstance(error, UnavailableError):
                        break
                    continue
                if not is_equal:
                    self.report_violation(f"P8: {kind} {key} has changed")
        self.log(f"checked {len(versions)} versions, {len(self.answers)} answers, {len(self.jobs)} what-ifs")
