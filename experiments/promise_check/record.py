"""Records what clients send and receive while nodes and gateways fail, the model changes and the cluster grows.

unshare --net python -m experiments.promise_check.record --seed 1 --directory run
python -m experiments.promise_check.check run
"""

import argparse
import asyncio
import os
import pickle
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

from experiments.promise_check.clients import Clients
from experiments.promise_check.cluster import ADDED_HOST, HOSTS, Cluster
from experiments.promise_check.field import Field
from experiments.promise_check.gateways import PROCESS_COUNT
from experiments.promise_check.readings import find_conflicts, load_gateway_records
from gridtwin.errors import GridtwinError

MODES = ("encoded", "direct", "proxied")
ROLES = ("log", "log", "log", "worker", "worker", "sequencer", "etcd", "etcd", "api", "api", "history", "whatif")
ACTIONS = ("kill", "pause", "both", "inbound", "outbound", "wipe", "old_disk")
DISK_ACTIONS = ("wipe", "old_disk")
DURATIONS_S = (0.3, 1, 2, 4, 7)
LONG_OUTAGE_S = 80


class Run(Clients):
    def __init__(self, field, cluster, start_s, mode, fault_interval_s):
        super().__init__(field, cluster, start_s)
        self.mode, self.fault_interval_s, self.senders = mode, fault_interval_s, {}
        self.fault_random, self.busy, self.damaged_roles = np.random.default_rng(self.random.integers(99)), set(), set()

    def start_sender(self, index):
        directory = self.cluster.directory
        command = ["-m", "experiments.promise_check.gateways", directory, index, self.mode, self.start_s]
        with (directory / "gateways.log").open("ab") as log_file:
            self.senders[index] = subprocess.Popen(
                [sys.executable, *map(str, command)], stdout=log_file, stderr=log_file, start_new_session=True
            )

    async def wait_until_healthy(self, roles, timeout_s):
        deadline_s = time.time() + timeout_s
        async with self.open_client("administrator") as client:
            while time.time() < deadline_s:
                await asyncio.sleep(2)
                try:
                    nodes = (await client.get_cluster_status())["nodes"]
                except GridtwinError:
                    continue
                processes = [node["process"] or {"is_ready": False} for node in nodes if node["role"] in roles]
                if all(item["is_ready"] for item in processes) and all(
                    log["state"] in ("serving", "spare") and not log["missing_entry_count"]
                    for item in processes
                    if (log := item["details"].get("log"))
                ):
                    return True
        self.record["unhealthy"].append((self.get_time_s(), roles))
        return False

    async def inject_node_fault(self, action, name, duration_s):
        """Only one disk of the log, and one of etcd, is lost until that role is healthy again."""
        role = self.cluster.nodes[name]["role"]
        if name in self.busy or (role == "etcd" and role in self.damaged_roles):
            return
        is_damage = action in DISK_ACTIONS and role in ("log", "etcd")
        has_busy_peer = any(self.cluster.nodes.get(item, {}).get("role") == role for item in self.busy)
        if is_damage and (role in self.damaged_roles or (role == "etcd" and has_busy_peer)):
            action, is_damage = "kill", False
        self.busy.add(name)
        if is_damage:
            self.damaged_roles.add(role)
        start_s = self.get_time_s()
        await self.cluster.inject_fault(action, name, duration_s)
        self.record["faults"].append((round(start_s, 1), round(self.get_time_s(), 1), action, name))
        if action in ("kill", *DISK_ACTIONS):
            await asyncio.sleep(8)
        if is_damage and await self.wait_until_healthy([role], 90):
            self.damaged_roles.remove(role)
        self.busy.remove(name)

    async def inject_sender_fault(self, action, index, duration_s):
        if index in self.busy:
            return
        self.busy.add(index)
        start_s, process = self.get_time_s(), self.senders[index]
        process.send_signal(signal.SIGKILL if action == "kill" else signal.SIGSTOP)
        await asyncio.sleep(duration_s)
        if action == "kill":
            process.wait()
            self.start_sender(index)
        else:
            process.send_signal(signal.SIGCONT)
        self.record["faults"].append((round(start_s, 1), round(self.get_time_s(), 1), action, f"gateways-{index}"))
        self.busy.remove(index)

    async def lose_members(self):
        """A log replica and an etcd member stay away until spares may have replaced them."""
        await self.sleep_until(0.4 * self.field.duration_s)
        names = (f"{prefix}-{self.field.seed % 3}" for prefix in ("log-0", "etcd"))
        await asyncio.gather(*(self.inject_node_fault("kill", name, LONG_OUTAGE_S) for name in names))

    async def inject_faults(self):
        random, nodes = self.fault_random, self.cluster.nodes
        await self.sleep_until(8)
        async with asyncio.TaskGroup() as group:
            if self.field.seed % 2:
                group.create_task(self.lose_members())
            while self.get_time_s() < self.field.duration_s - 25:
                draw, duration_s, action = random.random(), random.choice(DURATIONS_S), str(random.choice(ACTIONS))
                role, names = random.choice(ROLES), []
                peers = [name for name, node in nodes.items() if node["role"] == role and "spare" not in name]
                if draw < 0.12:
                    action, index = str(random.choice(["kill", "pause"])), int(random.integers(PROCESS_COUNT))
                    group.create_task(self.inject_sender_fault(action, index, duration_s))
                elif draw < 0.18:
                    host = random.choice(HOSTS)
                    names = [name for name, node in nodes.items() if node["host"] == host]
                else:
                    names = random.choice(peers, 2 if draw < 0.33 else 1, replace=False).tolist()
                for name in names:
                    group.create_task(self.inject_node_fault(action, name, duration_s))
                await asyncio.sleep(random.exponential(self.fault_interval_s))

    async def repeat_command(self, *arguments, attempt_count=3):
        for _ in range(attempt_count):
            start_s = self.get_time_s()
            is_done = await self.cluster.run_command(*arguments)
            self.record["commands"].append((start_s, self.get_time_s(), *self.cluster.commands[-1]))
            if is_done:
                return True
        return False

    async def add_shard(self, exports):
        """A failed command may have added the shard, and then the guide asks for `export-host`."""
        cluster = self.cluster
        for _ in range(3):
            if await self.repeat_command("shards", "add", cluster.path, "--output", exports, attempt_count=1):
                for path in exports.iterdir():
                    shutil.copytree(path, cluster.get_export_path(path.name), dirs_exist_ok=True)
                return True
            if "log-1-0" in (cluster.path / "cluster.toml").read_text():
                for host in (*HOSTS, ADDED_HOST):
                    await cluster.export_host(host)
                return True
        return False

    async def administer_cluster(self, models):
        cluster, duration_s = self.cluster, self.field.duration_s
        await self.sleep_until(0.1 * duration_s)
        await self.repeat_command("model", "apply", cluster.path, *models[1])
        await self.repeat_command("credentials", "revoke", cluster.path, "leaver")
        await self.sleep_until(0.3 * duration_s)
        export_path, counts = cluster.get_export_path(ADDED_HOST), ["--workers", 1, "--api-nodes", 1]
        if await self.repeat_command("cluster", "add-host", cluster.path, ADDED_HOST, "--output", export_path, *counts):
            cluster.start_new_nodes()
        exports = cluster.directory / "exports"
        if await self.add_shard(exports):
            cluster.start_new_nodes()
            await self.repeat_command("shards", "move", cluster.path, "--areas", "2,4,5", "--to", 1)
        await self.sleep_until(0.75 * duration_s)
        await self.repeat_command("model", "apply", cluster.path, *models[0])

    async def supervise_nodes(self):
        while True:
            await asyncio.sleep(0.5)
            self.cluster.restart_exited_nodes()

    async def record_run(self, models):
        cluster, roles = self.cluster, set(ROLES)
        for index in range(PROCESS_COUNT):
            self.start_sender(index)
        supervisor, tasks = asyncio.create_task(self.supervise_nodes()), self.start_clients()
        await asyncio.gather(self.inject_faults(), self.administer_cluster(models))
        self.record["sender_exits"] = [await asyncio.to_thread(process.wait) for process in self.senders.values()]
        await asyncio.sleep(3)
        self.record["client_failures"] = [repr(task.exception()) for task in tasks if task.done()]
        for task in tasks:
            task.cancel()
        await self.wait_until_healthy(roles, 60)
        conflicts = find_conflicts(load_gateway_records(cluster.directory)[1])
        await self.query_final_states([time_us / 1e6 - self.start_s for _, time_us in conflicts])
        # Every node is killed at once, and one replica of each shard returns empty.
        cluster.stop_cluster()
        for name in cluster.nodes:
            if name.startswith("log-") and name.endswith(f"-{self.field.seed % 3}") and "log" not in self.damaged_roles:
                shutil.rmtree(cluster.get_data_path(name))
            cluster.start_node(name)
        await self.wait_until_healthy(roles, 150)
        await asyncio.gather(self.repeat_queries(), self.read_back_state())
        await self.repeat_command("cluster", "status", cluster.path)
        supervisor.cancel()


async def record_directory(arguments):
    directory = arguments.directory.resolve()
    directory.mkdir()
    os.environ["GRIDTWIN_CLIENT_CACHE"] = str(directory / "client-cache")
    field, cluster = Field(arguments.case, arguments.seed, arguments.duration_s), Cluster(directory)
    (directory / "field.pickle").write_bytes(pickle.dumps(field))
    models, mode = [field.write_model(directory, variant) for variant in (0, 1)], MODES[arguments.seed % len(MODES)]
    run = Run(field, cluster, 0, mode, arguments.fault_interval_s)
    try:
        await cluster.create_cluster(models[0])
        await run.wait_until_healthy(set(ROLES), 120)
        profile_path = cluster.path / "clients/leaver.toml"
        await cluster.run_command(
            "credentials", "issue", cluster.path, "leaver", "--role", "viewer", "--output", profile_path
        )
        run.start_s = float(round(time.time() + 4))
        await run.record_run(models)
    finally:
        for process in run.senders.values():
            process.kill()
        cluster.stop_cluster()
        run.record |= {"start_s": run.start_s, "mode": mode, "exits": cluster.exits}
        (directory / "clients.pickle").write_bytes(pickle.dumps(run.record))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--case", default="case_ACTIVSg500")
    parser.add_argument("--seed", type=int, required=True, help=f"modulo 3, it selects the gateways' mode: {MODES}")
    parser.add_argument("--duration-s", type=float, default=240)
    parser.add_argument("--fault-interval-s", type=float, default=5)
    parser.add_argument("--directory", type=Path, required=True)
    asyncio.run(record_directory(parser.parse_args()))


if __name__ == "__main__":
    main()
