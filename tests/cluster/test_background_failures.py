"""A node whose background work has failed logs the exception and ends, so that it is restarted."""

import subprocess
import sys

from gridtwin.cluster.initialization import initialize_cluster
from gridtwin.cluster.layout import Layout
from gridtwin.cluster.supervisor import Supervisor
from tests.polling import TIMEOUT_S

FAULTY_NODE = """
import pathlib, sys
from gridtwin.runtime.process import configure_environment
configure_environment()
from gridtwin.cluster.node_process import run_node_process
from gridtwin.pipeline import heartbeat, sequencer

async def fail(*_):
    raise RuntimeError("planted")

heartbeat.send_heartbeats = sequencer.Sequencer._start_attempts = fail
run_node_process(pathlib.Path(sys.argv[1]), sys.argv[2])
"""


def test_a_failed_task_or_thread_ends_its_node(small_system, tmp_path):
    layout = Layout(1, worker_count=1, sequencer_count=1, api_count=1, history_count=0, whatif_count=0)
    with Supervisor(path := initialize_cluster(tmp_path, small_system, layout)) as supervisor:
        supervisor.wait_until_ready()
        for name in ("sequencer-0", "worker-0"):
            supervisor.kill_node(name, restart=False)
            command = [sys.executable, "-c", FAULTY_NODE, path, name]
            result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S, check=False)
            output = result.stdout + result.stderr
            assert (result.returncode, "background_task_failed" in output, "planted" in output) == (1, True, True)
