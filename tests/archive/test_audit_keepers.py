"""With retention, the log lacks old audit records, and the sequencers' files outlast the only API node's disk."""

import asyncio

from msgspec.structs import replace

from gridtwin.api.audit_files import AuditFiles
from gridtwin.cluster.initialization import initialize_cluster
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.model.times import get_system_time_us
from gridtwin.runtime.config_file import load_config, save_config
from tests.archive.test_backup import connect
from tests.archive.test_logged_audit import create_record
from tests.archive.test_lost_model import LAYOUT
from tests.polling import retry_while_unavailable, wait_until


def test_a_record_that_the_log_no_longer_has_outlasts_the_only_api_disk(small_system, tmp_path):
    """K15."""
    initialize_cluster(tmp_path, small_system, LAYOUT)
    path, record = tmp_path / "cluster.toml", create_record(1, get_system_time_us() - 10**9)
    config = load_config(path)
    save_config(replace(config, log=replace(config.log, retention_s=120.0)), path)
    (api,), (sequencer,) = config.get_nodes("api"), config.get_nodes("sequencer")

    def has_copy(node):
        return any(
            item.stat().st_size for item in (tmp_path / "data" / node.name).glob("audit-copies/*/*/audit*.jsonl")
        )

    async def list_records():
        async with connect(path) as client:
            return await retry_while_unavailable(client.list_audit_records)

    with Supervisor(path) as supervisor:
        supervisor.wait_until_ready()
        supervisor.stop_node(api.name)
        AuditFiles(tmp_path / "data" / api.name).append_records(record)
        supervisor.start_node(api.name)
        wait_until(lambda: has_copy(sequencer))
        supervisor.wipe_node(api.name)
        supervisor.wait_until_ready()
        wait_until(lambda: has_copy(api))
        assert record in asyncio.run(list_records())
