"""Partitions and loses the centres of a loaded pair with TLS, and checks what the clients sent and received.

    python -m experiments.two_centres.faults DIRECTORY

The centres are 20 ms apart. journal/two-centres.md has the results.
"""

import asyncio
import contextlib
import itertools
import random
import shutil
import signal
import sys
import time
from collections import Counter
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from playwright.async_api import async_playwright

from experiments.two_centres.three_sites import GRIDTWIN, HERE, run_process
from gridtwin.cli.connections import run_operation
from gridtwin.cli.registry_changes import change_registry
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.errors import GridtwinError
from gridtwin.model.state import ValueFlag
from gridtwin.model.times import get_system_time_us, parse_time
from gridtwin.runtime.profile import load_profile
from gridtwin.simulator.record import load_record
from gridtwin.verification.read_back import read_digests
from tests.centres.support import NAMES, Pair, run_command

DURATION_S = 190
FRAME_LAG_US = 200_000
BREAKER_COUNT = 4
PROXY_PORT_OFFSET = 1000


def create_pair(directory, scenario, stack):
    sizes = "--tls", "--workers=1", "--sequencers=1", "--api-nodes=2", "--whatif-nodes=0", "--metadata=embedded"
    supervisors = {}
    for name, source, port in (
        ("north", ("--scenario", scenario), 7400),
        ("south", ("--pair-with", directory / "north"), 7600),
    ):
        run_command("cluster", "init", directory / name, *source, *sizes, "--base-port", port)
        supervisors[name] = stack.enter_context(Supervisor(directory / name))
        supervisors[name].wait_until_ready()
    run_command("centre", "pair", directory / "north", directory / "south")
    return Pair(directory, supervisors)


def start_link(pair, stack):
    """Return a proxy through which each centre's API nodes reach the other's. The profiles keep the real addresses."""
    nodes = [node for supervisor in pair.supervisors.values() for node in supervisor.config.get_nodes("api")]
    routes = (f"{node.host}:{node.port + 1 + PROXY_PORT_OFFSET}={node.public_address}" for node in nodes)
    proxy = stack.enter_context(run_process(sys.executable, HERE / "proxy.py", 0.01, *routes))
    stack.callback(proxy.send_signal, signal.SIGCONT)
    return proxy


def route_partner(pair, offset):
    def change_ports(registry):
        nodes = tuple(replace(node, port=node.port + offset * (node.role == "api")) for node in registry.partner.nodes)
        return replace(registry, partner=replace(registry.partner, nodes=nodes))

    async def change_partner(cluster):
        async with change_registry(cluster, change_ports):
            pass

    for supervisor in pair.supervisors.values():
        run_operation(supervisor.config, change_partner)


class Trial:
    def __init__(self, pair, proxy):
        self.pair, self.proxy, self.start_s = pair, proxy, time.monotonic()
        self.writes, self.shown, self.latencies_s = [], [], {True: [], False: []}
        self.current_at_s = {"client": {}, "console": {}}
        self.followed, self.targets, self.lost = [], {}, set()

    def log(self, *items):
        print(f"{time.monotonic() - self.start_s:6.1f}", *items, flush=True)

    async def suppress_sensors(self):
        """Without a status, each crew report is applied."""
        async with self.pair.create_client("north") as client:
            model = await client.get_model()
            for area, row in enumerate(model.areas.breaker_start[:BREAKER_COUNT]):
                branch_id = model.branches.id[model.breakers.branch_index[row]]
                for sensor in await client.list_sensors(branch_id=branch_id):
                    if sensor.kind == "breaker":
                        await client.suppress_sensor(sensor.sensor_id, reason="Trial", duration_s=3600)
                self.targets[area] = model.breakers.id[row]

    async def write_reports(self, area):
        """A report stays for some seconds. Then either centre withdraws it."""
        generator, breaker_id = random.Random(area), self.targets[area]
        for is_report in itertools.cycle([True, False]):
            await asyncio.sleep(generator.uniform(1, 5))
            name = generator.choice(sorted(set(NAMES) - self.lost))
            write = {"area": area, "is_report": is_report, "sent_us": get_system_time_us(), "acknowledged_us": None}
            self.writes.append(write)
            async with self.pair.create_client(name) as client:
                client.timeout_s = 6.0
                with contextlib.suppress(GridtwinError):
                    if is_report:
                        info = await client.report_breaker(breaker_id, "closed", reason="Trial", duration_s=3600)
                    else:
                        info = await client.withdraw_override("breaker_position", breaker_id, reason="Trial")
                    write |= {"acknowledged_us": get_system_time_us(), "created_us": parse_time(info.created_at)}
                    self.latencies_s[info.is_copied].append((write["acknowledged_us"] - write["sent_us"]) / 1e6)

    async def watch_centre(self, name):
        async with self.pair.create_client(name, "viewer") as client, client.subscribe(list(self.targets)) as updates:
            async for update in updates:
                flags = {area: update.get_state(area).breakers["flags"][0] for area in self.targets}
                applied = [area for area, item in flags.items() if item & ValueFlag.OVERRIDE.value]
                self.shown.append((name, update.as_of_us, update.overrides_may_be_outdated, applied))

    async def follow_pair(self):
        async with self.pair.create_client(role="viewer") as client, client.subscribe() as updates:
            async for update in updates:
                self.followed.append((update.centre, update.version, update.is_centre_change))
                if not (update.is_stale() or update.is_telemetry_lost()):
                    self.current_at_s["client"][update.centre] = time.monotonic()

    async def follow_console(self):
        profile = load_profile(self.pair.get_profile_path("viewer"))
        async with async_playwright() as playwright:
            browser = await playwright.chromium.launch(
                executable_path=shutil.which("chromium"), args=["--disable-3d-apis"]
            )
            page = await browser.new_page(viewport={"width": 1400, "height": 700}, ignore_https_errors=True)
            await page.goto(f"{profile.get_url(profile.addresses[0])}/#token={profile.credential}")
            script = "['Status', 'Centre'].map((name) => document.querySelector(`[aria-label=${name}]`)?.textContent)"
            while True:
                status, centre = await page.evaluate(script)
                if status == "● LIVE":
                    self.current_at_s["console"][centre] = time.monotonic()
                await asyncio.sleep(0.1)

    async def time_change(self, lost_name, cause):
        (other,), lost_at_s, delays_s = set(NAMES) - {lost_name}, time.monotonic(), {}
        while len(delays_s) < 2 and time.monotonic() - lost_at_s < 20:
            await asyncio.sleep(0.02)
            for kind, times_s in self.current_at_s.items():
                if times_s.get(other, 0) > lost_at_s:
                    delays_s.setdefault(kind, round(times_s[other] - lost_at_s, 2))
        self.log(f"{lost_name} {cause}: current at {other} after", delays_s)
        await asyncio.sleep(12 - (time.monotonic() - lost_at_s))

    async def change_centres(self):
        pair = self.pair
        self.lost = {"north"}
        with pair.pause_nodes("north"):
            await self.time_change("north", "silent")
            await asyncio.to_thread(pair.kill_centre, "north")
            await asyncio.to_thread(pair.start_centre, "north")
        self.lost = set()
        await asyncio.sleep(15)
        self.lost = {"south"}
        await asyncio.gather(asyncio.to_thread(pair.kill_centre, "south"), self.time_change("south", "killed"))
        await asyncio.to_thread(pair.start_centre, "south")
        self.lost = set()
        await asyncio.sleep(15)
        with pair.pause_nodes("north", "sequencer"):
            await self.time_change("north", "without versions")

    async def partition_centres(self):
        for duration_s in (20, 2, 5):
            await asyncio.sleep(8)
            self.log(f"partition for {duration_s} s")
            self.proxy.send_signal(signal.SIGSTOP)
            await asyncio.sleep(duration_s)
            self.proxy.send_signal(signal.SIGCONT)

    async def run(self, simulator):
        await self.suppress_sensors()
        loops = *map(self.write_reports, self.targets), *map(self.watch_centre, NAMES)
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(loop) for loop in loops]
            await asyncio.sleep(15)
            self.log("versions with the warning before any fault:", Counter(item[2] for item in self.shown))
            await self.partition_centres()
            # The console needs the real addresses, because it is served those that the API nodes use.
            await asyncio.to_thread(route_partner, self.pair, -PROXY_PORT_OFFSET)
            tasks += [group.create_task(loop) for loop in (self.follow_pair(), self.follow_console())]
            await asyncio.sleep(10)
            await self.change_centres()
            await asyncio.to_thread(simulator.wait)
            for task in tasks:
                task.cancel()

    def check_reports(self):
        counts = Counter()
        for _, as_of_us, is_warned, applied in self.shown:
            for area in applied:
                last = [write for write in self.writes if write["area"] == area and write["sent_us"] <= as_of_us][-1]
                acknowledged_us = last["acknowledged_us"]
                is_withdrawn = not last["is_report"] and acknowledged_us and acknowledged_us + FRAME_LAG_US < as_of_us
                counts["in force" if not is_withdrawn else "withdrawn, warned" if is_warned else "VIOLATION"] += 1
        self.log(f"{len(self.writes)} writes, {len(self.shown)} versions; applied reports:", dict(counts))
        for is_copied, values in self.latencies_s.items():
            self.log(f"{is_copied=}: {len(values)} writes; median, maximum:", np.percentile(values, [50, 100]).round(2))
        for previous, (centre, version, is_change) in itertools.pairwise(self.followed):
            is_valid = is_change == (centre != previous[0]) and (is_change or version > previous[1])
            counts["VIOLATION"] += not is_valid
        self.log("the client's centres:", [name for name, _ in itertools.groupby(item[0] for item in self.followed)])
        return counts["VIOLATION"]

    async def check_readings(self, record):
        table, violation_count = record.live, 0
        self.log(record.summary)
        for name in NAMES:
            async with self.pair.create_client(name) as client:
                stored = await read_digests(client, record, table, np.arange(len(record.gateway_index)))
                overrides = sorted((item.sensor.sensor_id, item.created_at) for item in await client.list_overrides())
            is_equal = (stored.count == table.acknowledged_count) & (stored.checksum == table.acknowledged_checksum)
            counts = f"{stored.count.sum()} of {table.acknowledged_count.sum()} acknowledged readings"
            self.log(
                f"{name}: {counts}; {(~is_equal).sum()} digests differ; hash of the overrides: {hash(str(overrides))}"
            )
            violation_count += int((~is_equal).sum())
        return violation_count


def main(directory):
    directory, scenario = Path(directory).absolute(), Path(directory, "scenario.toml")
    directory.mkdir()
    scenario.write_text((HERE / "scenario.toml").read_text().replace("duration_s = 40", f"duration_s = {DURATION_S}"))
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, directory)
        run_command("simulate", scenario, "--prepare")
        pair = create_pair(directory, scenario, stack)
        trial = Trial(pair, start_link(pair, stack))
        route_partner(pair, PROXY_PORT_OFFSET)
        options = "--config", directory / "north" / "cluster.toml", "--record", directory / "record"
        simulator = stack.enter_context(run_process(*GRIDTWIN, "simulate", scenario, *options))
        time.sleep(5)
        asyncio.run(trial.run(simulator))
        violation_count = trial.check_reports() + asyncio.run(trial.check_readings(load_record(directory / "record")))
    print(f"{violation_count=}")
    sys.exit(bool(violation_count))


if __name__ == "__main__":
    main(*sys.argv[1:])
