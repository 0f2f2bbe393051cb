"""Fixtures that any test may use."""

import os
import shutil

import pytest

from gridtwin.runtime.process import configure_environment

configure_environment()


@pytest.fixture(autouse=True, scope="session")
def isolate_client_cache(tmp_path_factory):
    os.environ["GRIDTWIN_CLIENT_CACHE"] = str(tmp_path_factory.mktemp("client-cache"))


@pytest.fixture(autouse=True, scope="session")
def isolate_key_directory(tmp_path_factory):
    os.environ["GRIDTWIN_KEY_DIRECTORY"] = str(tmp_path_factory.mktemp("keys"))


@pytest.fixture(scope="session")
def small_system():
    """A synthetic grid of 120 buses, with 12 gateways in 4 areas."""
    from gridtwin.model.assembly import build_system
    from gridtwin.simulator.placement import create_sensors
    from gridtwin.simulator.synthetic import create_synthetic_grid

    grid = create_synthetic_grid(120, seed=1)
    return build_system(grid, create_sensors(grid, 2000, 12, seed=1), 4)


@pytest.fixture(scope="module")
def running_cluster(small_system, tmp_path_factory):
    """The Supervisor of a ready cluster for `small_system`, shared by one module's tests. No gateway is connected."""
    from gridtwin.cluster.initialization import initialize_cluster
    from gridtwin.cluster.layout import choose_layout
    from gridtwin.cluster.supervisor import Supervisor
    from gridtwin.runtime.config import EstimationConfig

    directory = tmp_path_factory.mktemp("cluster")
    layout = choose_layout(len(small_system.grid.buses), core_count=2)
    config_path = initialize_cluster(
        directory, small_system, layout, estimation=EstimationConfig(version_interval_ms=200.0)
    )
    with Supervisor(config_path) as supervisor:
        supervisor.wait_until_ready()
        yield supervisor
    for node in supervisor.nodes:
        shutil.rmtree(directory / "data" / node.name, ignore_errors=True)
