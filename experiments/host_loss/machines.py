"""Machines as network namespaces on one bridge, each with its own exported directory. It needs root."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys

import psutil

from gridtwin.cluster.host_export import export_host_directory

NAMESPACE_PREFIX = os.environ.get("NAMESPACE_PREFIX", "gridtwin-host-")
SUBNET = "198.18.0"
"""In the range that is reserved for benchmarks (198.18.0.0/15), so that no address is that of a real host."""
BRIDGE, ISOLATED_BRIDGE = "hosts0", "hosts1"


def run_ip(command, check=True):
    subprocess.run(["ip", *command.split()], check=check, stderr=None if check else subprocess.DEVNULL)


def get_host(number):
    return f"{SUBNET}.{number}"


class Machines:
    """This process is on the main bridge, as the administrator, the gateways and the operators are."""

    def __init__(self, config_path, directory):
        self.config_path, self.directory, self.processes, self.numbers = config_path, directory, {}, set()

    def __enter__(self):
        for bridge in (BRIDGE, ISOLATED_BRIDGE):
            run_ip(f"link add {bridge} type bridge")
            run_ip(f"link set {bridge} up")
        run_ip(f"address add {get_host(254)}/24 dev {BRIDGE}")
        return self

    def __exit__(self, *_):
        self.kill(list(self.processes))
        for number in self.numbers:
            run_ip(f"link delete host{number}", check=False)
            run_ip(f"netns delete {NAMESPACE_PREFIX}{number}", check=False)
        for bridge in (BRIDGE, ISOLATED_BRIDGE):
            run_ip(f"link delete {bridge}")

    def install(self, number):
        namespace = f"{NAMESPACE_PREFIX}{number}"
        self.numbers.add(number)
        run_ip(f"netns add {namespace}")
        run_ip(f"link add host{number} type veth peer name eth0 netns {namespace}")
        run_ip(f"link set host{number} master {BRIDGE} up")
        for command in (f"address add {get_host(number)}/24 dev eth0", "link set eth0 up", "link set lo up"):
            run_ip(f"-n {namespace} {command}")
        export_host_directory(self.config_path, get_host(number), self.directory / str(number) / "grid")

    def start(self, numbers):
        for number in numbers:
            command = [sys.executable, "-m", "gridtwin", "node", "grid", "--host", get_host(number)]
            with (self.directory / f"{number}.out").open("ab") as output:
                self.processes[number] = subprocess.Popen(
                    ["nsenter", f"--net=/run/netns/{NAMESPACE_PREFIX}{number}", *command],
                    cwd=self.directory / str(number),
                    stdout=output,
                    stderr=output,
                )
        self.connect(numbers)

    def connect(self, numbers, bridge=BRIDGE):
        for number in numbers:
            run_ip(f"link set host{number} " + (f"master {bridge}" if bridge else "nomaster"))

    def kill(self, numbers):
        """As in a power loss, no packet tells the others. The nodes die with their supervisor."""
        self.connect(numbers, None)
        for process in [self.processes.pop(number) for number in numbers]:
            process.send_signal(signal.SIGKILL)
            process.wait()

    def destroy(self, numbers):
        self.kill(numbers)
        for number in numbers:
            shutil.rmtree(self.directory / str(number) / "data", ignore_errors=True)

    @contextlib.contextmanager
    def power_off(self, number):
        self.kill([number])
        yield
        self.start([number])

    @contextlib.contextmanager
    def pause(self, number, node_name=None):
        """Stop the machine's processes, or those of one node, and yield them."""
        root = psutil.Process(self.processes[number].pid)
        if node_name:
            root = next(child for child in root.children() if child.cmdline()[-1] == node_name)
        processes = [root, *root.children(recursive=True)]
        for process in processes:
            process.suspend()
        try:
            yield processes
        finally:
            for process in processes:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.resume()
