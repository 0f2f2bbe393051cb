"""A cluster of several hosts, run by the documented commands, with the faults of its nodes.

The hosts are addresses of the loopback device. This needs root, nftables and a new network namespace.
"""

import asyncio
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tomllib

HOSTS = [f"192.0.2.{number}" for number in range(11, 15)]
ADDED_HOST = "192.0.2.15"
FIRST_GROUP_ID = 61_000
NODE_COUNTS = {"shards": 1, "workers": 3, "sequencers": 2, "api-nodes": 2, "history-nodes": 2, "whatif-nodes": 2}


def apply_rules(rules):
    subprocess.run(["nft", "-f", "-"], input=rules + "\n", text=True, check=True)


def add_host_addresses():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for host in (*HOSTS, ADDED_HOST):
        subprocess.run(["ip", "address", "add", host, "dev", "lo"], check=True)


class Cluster:
    def __init__(self, directory):
        self.directory, self.path, self.nodes, self.processes = directory, directory / "grid", {}, {}
        self.stopped, self.commands, self.exits = set(), [], []

    async def run_command(self, *arguments):
        """Return whether `gridtwin` succeeded with these arguments."""
        command = [sys.executable, "-m", "gridtwin", *map(str, arguments)]
        process = await asyncio.create_subprocess_exec(*command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        output = (await process.communicate())[0].decode()
        self.commands.append((command[3:], process.returncode, output))
        return process.returncode == 0

    def get_export_path(self, host):
        return self.directory / "hosts" / host / "grid"

    def get_data_path(self, name):
        export_path = self.get_export_path(self.nodes[name]["host"])
        return export_path / tomllib.loads((export_path / "cluster.toml").read_text())["data_directory"] / name

    async def create_cluster(self, model_arguments):
        add_host_addresses()
        counts = [text for name, count in NODE_COUNTS.items() for text in (f"--{name}", count)]
        options = ["--hosts", ",".join(HOSTS), "--tls", "--areas", 8, *counts]
        if not await self.run_command("cluster", "init", self.path, *model_arguments, *options):
            raise RuntimeError(self.commands[-1])
        await asyncio.gather(*map(self.export_host, HOSTS))
        self.start_new_nodes()
        if not await self.run_command("cluster", "bootstrap", self.path):
            raise RuntimeError(self.commands[-1])

    async def export_host(self, host):
        await self.run_command("cluster", "export-host", self.path, host, "--output", self.get_export_path(host))

    def start_new_nodes(self):
        for node in tomllib.loads((self.path / "cluster.toml").read_text())["nodes"]:
            if node["name"] not in self.nodes:
                self.nodes[node["name"]] = node | {"group_id": FIRST_GROUP_ID + len(self.nodes)}
                self.start_node(node["name"])

    def start_node(self, name):
        node = self.nodes[name]
        command = [sys.executable, "-m", "gridtwin", "node", self.get_export_path(node["host"]), name]
        with (self.directory / f"{name}.log").open("ab") as log_file:
            self.processes[name] = subprocess.Popen(
                command, stdout=log_file, stderr=log_file, start_new_session=True, group=node["group_id"]
            )
        self.stopped.discard(name)

    def restart_exited_nodes(self):
        for name, process in list(self.processes.items()):
            if name not in self.stopped and process.poll() is not None:
                self.exits.append((name, process.returncode))
                self.signal_node(name, signal.SIGKILL)
                self.start_node(name)

    def signal_node(self, name, number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.processes[name].pid, number)

    def kill_node(self, name):
        self.stopped.add(name)
        self.signal_node(name, signal.SIGKILL)
        self.processes[name].wait()

    def stop_cluster(self):
        for name in self.processes:
            self.kill_node(name)

    def cut_off_node(self, name, direction):
        """A node's sockets have its group ID. Its outgoing connections are recognized once it sends on them."""
        node = self.nodes[name]
        group_id, ports = node["group_id"], f"{node['port']}-{node['port'] + 3}"
        outbound = f"meta skgid {group_id} drop" if direction != "inbound" else ""
        inbound = f"ip daddr {node['host']} tcp dport {ports} drop; tcp dport . tcp sport @connections drop"
        apply_rules(
            f"""table ip node_{group_id} {{
            set connections {{ type inet_service . inet_service; flags dynamic; }}
            chain output {{
                type filter hook output priority 0;
                meta skgid {group_id} tcp sport != {ports} add @connections {{ tcp sport . tcp dport }}
            }}
            chain postrouting {{ type filter hook postrouting priority 0; {outbound}
            }}
            chain input {{ type filter hook input priority 0; {inbound if direction != "outbound" else ""}
            }}
            }}"""
        )

    async def inject_fault(self, action, name, duration_s):
        data_path, copy_path = self.get_data_path(name), self.directory / f"copy-{name}"
        if action == "pause":
            self.signal_node(name, signal.SIGSTOP)
            await asyncio.sleep(duration_s)
            self.signal_node(name, signal.SIGCONT)
        elif action in ("both", "inbound", "outbound"):
            self.cut_off_node(name, action)
            try:
                await asyncio.sleep(duration_s)
            finally:
                apply_rules(f"delete table ip node_{self.nodes[name]['group_id']}")
        else:
            if action == "old_disk":
                self.signal_node(name, signal.SIGSTOP)
                await asyncio.sleep(0.1)
                await asyncio.to_thread(subprocess.run, ["cp", "-a", "--sparse=always", data_path, copy_path])
                self.signal_node(name, signal.SIGCONT)
                await asyncio.sleep(6)
            self.kill_node(name)
            await asyncio.sleep(duration_s)
            if action in ("wipe", "old_disk") and data_path.exists():
                shutil.rmtree(data_path)
            if action == "old_disk" and copy_path.exists():
                copy_path.rename(data_path)
            self.start_node(name)
