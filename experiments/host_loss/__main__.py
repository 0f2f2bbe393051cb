"""Loses, cuts off, adds and removes machines of a loaded cluster with TLS, and checks the clients' record.

    python -m experiments.host_loss SCHEDULE... DIRECTORY   # as root, in a network namespace of its own

journal/automatic-repair.md has the results.
"""

import argparse
import asyncio
import contextlib
import itertools
import os
import shutil
import signal
import sys
import time
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import psutil
from msgspec.structs import replace

from experiments.host_loss.machines import ISOLATED_BRIDGE, Machines, get_host
from experiments.overlapping_faults.trial import Trial
from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.initialization import initialize_cluster
from gridtwin.cluster.layout import choose_multi_host_layout
from gridtwin.errors import AuthenticationError, GridtwinError
from gridtwin.log.administration import fetch_memberships
from gridtwin.log.formatting import fetch_log_statuses
from gridtwin.metadata.etcd import EtcdStore
from gridtwin.metadata.etcd_reconfiguration import fetch_members, fetch_members_from_any, get_peer_url
from gridtwin.metadata.factory import create_store
from gridtwin.model.state import Reason
from gridtwin.runtime.config import EstimationConfig, LogConfig
from gridtwin.runtime.config_file import load_config
from gridtwin.runtime.rpc import RpcPool
from gridtwin.runtime.security import Security
from tests.estimation.support import create_system
from tests.rollout.support import run_command

LAYOUT = replace(choose_multi_host_layout(120, 9), shard_count=2)
REPAIR_TIMEOUT_S = 180


def get_host_number(node):
    return int(node.host.split(".")[-1])


class HostTrial(Trial):
    def __init__(self, machines, system, directory):
        config_path = machines.config_path
        super().__init__(
            SimpleNamespace(config_path=config_path, config=load_config(config_path)), system, directory, 1
        )
        self.machines, self.complete_times_s = machines, []

    def get_loops(self):
        return *super().get_loops(), self._time_versions, self._time_syncs

    async def _time_versions(self):
        while True:
            with contextlib.suppress(GridtwinError):
                async with self.connect() as client, client.subscribe() as updates:
                    async for update in updates:
                        states = (update.get_state(area) for area in update.areas)
                        if not any((state.buses["reason"] == Reason.NO_FRAME).any() for state in states):
                            self.complete_times_s.append(time.monotonic())

    async def _time_syncs(self):
        """All hosts share one disk with other work, and etcd answers nobody while it waits for that."""
        with (self.directory / "probe").open("wb", buffering=0) as file:
            while True:
                file.write(b"x")
                start_s = time.monotonic()
                await asyncio.to_thread(os.fdatasync, file.fileno())
                if (duration_s := time.monotonic() - start_s) > 0.5:
                    self.log(f"a sync took {duration_s:.1f} s")
                await asyncio.sleep(0.2)

    def log_cpu(self, duration_s=20):
        """Of each kind of node, with its children."""
        processes = [
            child for item in self.machines.processes.values() for child in psutil.Process(item.pid).children()
        ]

        def read_cpu_s():
            return [sum(sum(item.cpu_times()[:2]) for item in (node, *node.children())) for node in processes]

        before_s, _, after_s = read_cpu_s(), time.sleep(duration_s), read_cpu_s()
        kinds = defaultdict(list)
        for node, start_s, end_s in zip(processes, before_s, after_s, strict=True):
            kinds[node.cmdline()[-1].rstrip("0123456789-")].append(
                ((end_s - start_s) / duration_s, node.memory_info().rss)
            )
        self.log(
            {kind: "{:.3f} cores, {:.0f} MiB".format(*np.mean(rows, 0) / (1, 2**20)) for kind, rows in kinds.items()}
        )

    def log_gaps(self):
        times_s, self.complete_times_s = [*self.complete_times_s, time.monotonic()], self.complete_times_s[-1:]
        gaps_s = sorted(round(end - start, 2) for start, end in itertools.pairwise(times_s))
        self.log(f"{len(times_s)} complete versions; longest gaps in s: {gaps_s[::-1][:4]}")

    async def require_command(self, *arguments, options=()):
        if status := await self.run_command(*arguments, options=options):
            self.report_violation(f"{arguments} ended with {status=}")

    async def list_groups(self):
        """Return the members of etcd and of each shard, or None unless each has three that serve."""
        security = Security.from_config(config := load_config(self.config_path))
        store, etcd, peers = create_store(config, security), EtcdStore([], security.mutual_client_context), None
        try:
            urls = {item.peer_url for item in (await fetch_members_from_any(etcd, config.get_nodes("etcd")))[1]}
            groups = [[node for node in config.get_nodes("etcd") if get_peer_url(node) in urls]]
            await asyncio.gather(*(fetch_members(etcd, node) for node in groups[0]))
            groups += [list(item.members) for item in await fetch_memberships(store, config)]
            statuses = await fetch_log_statuses(itertools.chain(*groups[1:]), peers := RpcPool(security))
            serving_count = sum(item.state == "serving" and not item.absent_names for item in statuses.values())
            return groups if len(groups[0]) == 3 and serving_count == 3 * len(groups[1:]) else None
        except GridtwinError:
            return None
        finally:
            await asyncio.gather(store.close(), etcd.close())
            peers and peers.close()

    async def wait_for_members(self, lost_numbers=(), min_domain_count=1):
        start_s, lost_hosts = time.monotonic(), set(map(get_host, lost_numbers))
        while not (
            (groups := await self.list_groups())
            and all(len({node.domain for node in group}) >= min_domain_count for group in groups)
            and lost_hosts.isdisjoint(node.host for group in groups for node in group)
        ):
            if time.monotonic() - start_s > REPAIR_TIMEOUT_S:
                raise SystemExit(f"not repaired: {groups}")
            await asyncio.sleep(2)
        names = [[f"{node.name}@{node.host.split('.')[-1]}" for node in group] for group in groups]
        self.log(f"three members everywhere after {time.monotonic() - start_s:.0f} s: {names}")
        self.log_gaps()
        return groups

    async def restart_survivors(self, groups, lost_numbers):
        """For each group in turn, the host of its oldest member."""
        for number in dict.fromkeys(get_host_number(group[0]) for group in groups):
            self.log("restart host", number)
            self.machines.kill([number])
            await asyncio.sleep(15)
            self.machines.start([number])
            await self.wait_for_members(lost_numbers)


async def lose_hosts(trial, numbers):
    trial.log("destroy hosts", numbers)
    trial.machines.destroy(numbers)
    await trial.restart_survivors(await trial.wait_for_members(numbers), numbers)
    trial.log("reinstall hosts", numbers)
    trial.machines.start(numbers)
    await trial.wait_for_members(min_domain_count=3)


async def lose_host(trial):
    """The host of a replica, while backups are scheduled."""
    arguments = "backup", trial.config_path, trial.directory / "backup", "--interval-s", "40"
    environment = os.environ | {"GRIDTWIN_KEY_DIRECTORY": str(trial.directory / "keys")}
    backups = await asyncio.create_subprocess_exec(sys.executable, "-m", "gridtwin", *arguments, env=environment)
    try:
        await lose_hosts(trial, [get_host_number((await trial.wait_for_members())[1][0])])
    finally:
        backups.terminate()
        trial.log("the backups ended with status", await backups.wait())


async def lose_site(trial):
    await lose_hosts(trial, [1, 4, 7])


async def partition_site(trial):
    """The site keeps running, with a member and a spare of each group."""
    trial.log("cut off site 1")
    trial.machines.connect([1, 4, 7], ISOLATED_BRIDGE)
    await trial.wait_for_members([1, 4, 7])
    trial.log("heal")
    trial.machines.connect([1, 4, 7])
    await trial.wait_for_members(min_domain_count=3)


async def exchange_hosts(trial):
    """Grow by a host, replace a running one that has a sequencer and an etcd member, and remove a destroyed one."""
    nodes = load_config(trial.config_path).nodes

    async def add_host(number, site, *options):
        output = trial.machines.directory / str(number) / "grid"
        await trial.run_command(
            "cluster", "add-host", options=(f"{get_host(number)}@{site}", "--output", output, *options)
        )
        trial.machines.install(number)
        trial.machines.start([number])
        await trial.wait_for_health(120)
        await asyncio.sleep(5)
        trial.log_gaps()

    await add_host(10, "site1", "--workers", "1", "--api-nodes", "1")
    for number, name in ((11, "etcd-0"), (12, "log-0-0"), (13, "sequencer-0")):
        old = next(node for node in nodes if node.name == name)
        if (old_number := get_host_number(old)) not in trial.machines.processes:
            continue
        await add_host(number, old.failure_domain, "--like", old.host)
        if name == "log-0-0":
            trial.machines.destroy([old_number])
        await trial.run_command("cluster", "remove-host", options=(old.host,))
        await asyncio.sleep(30)  # The etcd members restart meanwhile.
        await trial.wait_for_members([old_number], min_domain_count=3)
        trial.machines.kill({old_number} & trial.machines.processes.keys())
    trial.log("power loss")  # The earlier hosts start with their first export.
    trial.machines.kill(numbers := list(trial.machines.processes))
    trial.machines.start(numbers)
    await trial.wait_for_health(240)
    trial.log((await run_command("cluster", "status", trial.config_path))[1])


async def starve_cores(trial):
    """Busy processes compete for the cores for 15 s."""
    await asyncio.to_thread(trial.log_cpu, 10)
    for count in (16, 48, 96):
        command = "timeout", "15", "sh", "-c", "while :; do :; done"
        hogs = [await asyncio.create_subprocess_exec(*command) for _ in range(count)]
        await asyncio.to_thread(trial.log_cpu, 14)
        await asyncio.gather(*(hog.wait() for hog in hogs))
        await trial.wait_for_versions()
        await asyncio.sleep(5)
        trial.log_gaps()


async def return_hosts(trial):
    """A member's host returns with its disk before, during and after its replacement. Then a survivor loses power."""
    timeout_s = load_config(trial.config_path).log.replace_after_s
    for is_paused, delay_s, group_index in ((False, 1, 1), (True, 8, 2), (False, 8, 0), (True, 0, 1)):
        group = (await trial.wait_for_members())[group_index]
        number, survivor_number = (get_host_number(node) for node in group[:2])
        trial.log("pause" if is_paused else "kill", "host", number, f"for {timeout_s + delay_s} s")
        with trial.machines.pause(number) if is_paused else trial.machines.power_off(number):
            await asyncio.sleep(timeout_s + delay_s)
        await trial.wait_for_members()
        trial.log("kill host", survivor_number)
        with trial.machines.power_off(survivor_number):
            await asyncio.sleep(4)


async def fail_relay(trial):
    """Revocations, model changes and drains must take effect without the node that relays the polls."""
    for index, signal_number in enumerate((signal.SIGSTOP, signal.SIGKILL)):
        groups, profile = await trial.wait_for_members(), trial.directory / f"user-{index}.toml"
        await trial.run_command(
            "credentials", "issue", options=(f"user-{index}", "--role", "viewer", "--output", profile)
        )
        relay = groups[0][0]
        trial.log(signal_number.name, relay.name)
        with trial.machines.pause(get_host_number(relay), relay.name) as processes:
            if signal_number == signal.SIGKILL:
                for process in processes:
                    process.kill()
            await trial.run_command("credentials", "revoke", options=(f"user-{index}",))
            with contextlib.suppress(AuthenticationError):
                async with OperatorClient(profile) as client:
                    await client.get_status()
                trial.report_violation("a revoked credential is accepted")
            statuses = await asyncio.gather(
                trial.apply_model(trial.model.change_branch(5, rating_mva=500.0 + index)),
                trial.run_command("log", "drain", options=(groups[1 + index][0].name, "--timeout-s", "60")),
            )
            if any(statuses):
                trial.report_violation(f"the model change and the drain ended with {statuses=}")
            await trial.require_command("log", "drain", options=(groups[1 + index][0].name, "--cancel"))
    await trial.wait_for_members()


async def readd_host(trial):
    """A host is removed while it is off, returns with its disk and its old export, and is added again."""
    node = (await trial.wait_for_members())[1][0]
    number, export = get_host_number(node), trial.machines.directory / str(get_host_number(node)) / "grid"
    with trial.machines.power_off(number):
        await trial.run_command("cluster", "remove-host", options=(node.host, "--timeout-s", "1"))
        await trial.require_command("cluster", "remove-host", options=(node.host,))
    await asyncio.sleep(20)
    await trial.wait_for_health()
    with trial.machines.power_off(number):
        await trial.require_command("cluster", "add-host", options=(node.host, "--output", export, "--workers", "1"))
    await trial.wait_for_health(90)
    number = get_host_number((await trial.wait_for_members())[1][0])
    with trial.machines.power_off(number):
        await trial.wait_for_members([number])
    await trial.wait_for_health(90)


async def restore_metadata(trial):
    """The guide's procedure, after a repair has changed the members of etcd."""
    number = get_host_number((await trial.wait_for_members())[0][0])
    with trial.machines.power_off(number):
        await trial.wait_for_members([number])
    await trial.wait_for_health(90)
    nodes = load_config(trial.config_path).get_nodes("etcd")
    trial.machines.kill(numbers := sorted({get_host_number(node) for node in nodes}))
    for node in nodes:
        shutil.rmtree(trial.machines.directory / str(get_host_number(node)) / "data" / node.name)
    trial.machines.start(numbers)
    async with asyncio.timeout(REPAIR_TIMEOUT_S):
        while await trial.run_command("metadata", "restore"):
            await asyncio.sleep(5)
    await trial.wait_for_members()


SITE_SCHEDULES = lose_site, partition_site, exchange_hosts, starve_cores
HOST_SCHEDULES = lose_host, return_hosts, fail_relay, readd_host, restore_metadata
SCHEDULES = {item.__name__: item for item in SITE_SCHEDULES + HOST_SCHEDULES}


async def run_schedule(machines, system, directory, names):
    trial = HostTrial(machines, system, directory)
    await trial.run_command("cluster", "bootstrap")
    await trial.wait_for_health(300)
    await trial.start()
    trial.log_gaps()
    try:
        for name in names:
            await SCHEDULES[name](trial)
        await trial.check_everything()
    finally:
        await trial.stop()
    return trial.violations


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("schedules", nargs="+", choices=SCHEDULES)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--bus-count", type=int, default=120)
    parser.add_argument("--replace-after-s", type=float, default=LogConfig().replace_after_s)
    arguments = parser.parse_args()
    directory, numbers, system = arguments.directory.absolute(), range(1, 10), create_system(arguments.bus_count, 4)
    has_sites = any(SCHEDULES[name] in SITE_SCHEDULES for name in arguments.schedules)
    hosts = [get_host(number) + f"@site{number % 3}" * has_sites for number in numbers]
    settings = {"data_directory": "../data", "estimation": EstimationConfig(version_interval_ms=200.0)}
    settings["log"] = LogConfig(replace_after_s=arguments.replace_after_s)
    config_path = initialize_cluster(directory / "administrator" / "grid", system, LAYOUT, hosts=hosts, **settings)
    with Machines(config_path, directory) as machines:
        for number in numbers:
            machines.install(number)
        machines.start(numbers)
        violations = asyncio.run(run_schedule(machines, system, directory, arguments.schedules))
    print(f"{len(violations)} violations")
    sys.exit(bool(violations))


main()
