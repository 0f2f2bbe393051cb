"""Two clusters of real processes with TLS, paired by the documented commands, and faults between them."""

import contextlib
import shutil
import subprocess
import sys

from msgspec.structs import replace

from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.initialization import get_profile_path, initialize_cluster
from gridtwin.cluster.layout import choose_layout
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.runtime.config import EstimationConfig
from gridtwin.runtime.profile import load_profile
from tests.polling import TIMEOUT_S, wait_until

NAMES = ("north", "south")


def run_command(*arguments, check=True):
    command = [sys.executable, "-m", "gridtwin", *map(str, arguments)]
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=3 * TIMEOUT_S)
    assert not (check and result.returncode), result.stdout
    return result


class Pair:
    def __init__(self, directory, supervisors):
        self.directory, self.supervisors = directory, supervisors

    def get_profile_path(self, role="operator", centre="north"):
        return get_profile_path(self.supervisors[centre].config_path, role)

    def create_client(self, centre=None, role="operator", **options):
        """Without `centre` it has both, and starts at north."""
        profile = load_profile(self.get_profile_path(role))
        return OperatorClient(profile.split_centres()[centre] if centre else profile, timeout_s=TIMEOUT_S, **options)

    def kill_centre(self, name):
        supervisor = self.supervisors[name]
        supervisor.processes.stop([node.name for node in supervisor.nodes], 9)

    def start_centre(self, name):
        supervisor = self.supervisors[name]
        supervisor.processes.start([node.name for node in supervisor.nodes])
        supervisor.wait_until_ready()

    @contextlib.contextmanager
    def pause_nodes(self, name, role=None):
        """Their connections stay open and silent, as when a site's links are cut."""
        supervisor = self.supervisors[name]
        names = [node.name for node in supervisor.nodes if role in (None, node.role)]
        for node_name in names:
            supervisor.pause_node(node_name)
        try:
            yield
        finally:
            for node_name in names:
                supervisor.resume_node(node_name)

    def wait_until_synchronized(self):
        for name in NAMES:
            wait_until(
                lambda name=name: not run_command("centre", "status", self.directory / name, check=False).returncode
            )


@contextlib.contextmanager
def run_pair(directory, system, tls="always", prepare_first=lambda supervisor: None):
    """North has one shard and south two, so that the centres' layouts differ."""
    layout = replace(choose_layout(len(system.grid.buses), core_count=2), worker_count=1, whatif_count=0)
    settings = {"tls": tls, "estimation": EstimationConfig(version_interval_ms=200.0)}
    with contextlib.ExitStack() as stack:
        for name in NAMES:
            stack.callback(shutil.rmtree, directory / name / "data", ignore_errors=True)
        north = stack.enter_context(Supervisor(initialize_cluster(directory / "north", system, layout, **settings)))
        north.wait_until_ready()
        prepare_first(north)
        counts = "--shards=2", "--workers=1", "--api-nodes=2", "--sequencers=1", "--whatif-nodes=0"
        run_command("cluster", "init", directory / "south", "--pair-with", directory / "north", *counts)
        south = stack.enter_context(Supervisor(directory / "south"))
        south.wait_until_ready()
        run_command("centre", "pair", directory / "north", directory / "south")
        pair = Pair(directory, {"north": north, "south": south})
        pair.wait_until_synchronized()
        yield pair
