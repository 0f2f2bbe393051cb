"""A small cluster with two API nodes."""

import contextlib
import shutil

import msgspec

from gridtwin.cluster.initialization import initialize_cluster
from gridtwin.cluster.layout import choose_layout
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.runtime.config import EstimationConfig


@contextlib.contextmanager
def run_cluster(directory, system, has_contingencies=False):
    """With `has_contingencies`, two what-if nodes run N-1, whose alarms name the same lines as those of overloads."""
    layout = choose_layout(len(system.grid.buses), core_count=2)
    layout = msgspec.structs.replace(layout, api_count=2, whatif_count=2 if has_contingencies else layout.whatif_count)
    config_path = initialize_cluster(directory, system, layout, estimation=EstimationConfig(version_interval_ms=200.0))
    if not has_contingencies:
        config_path.write_text(config_path.read_text() + "\n[contingencies]\ncores_per_node = 0\n")
    with Supervisor(config_path) as supervisor:
        supervisor.wait_until_ready()
        yield supervisor
    shutil.rmtree(directory / "data", ignore_errors=True)
