"""A small cluster with two API nodes."""

import contextlib
import shutil

import msgspec

from gridtwin.cluster.initialization import initialize_cluster
from gridtwin.cluster.layout import choose_layout
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.runtime.config import EstimationConfig


@contextlib.contextmanager
def run_cluster(directory, system):
    layout = msgspec.structs.replace(choose_layout(len(system.grid.buses), core_count=2), api_count=2)
    config_path = initialize_cluster(directory, system, layout, estimation=EstimationConfig(version_interval_ms=200.0))
    with Supervisor(config_path) as supervisor:
        supervisor.wait_until_ready()
        yield supervisor
    shutil.rmtree(directory / "data", ignore_errors=True)
