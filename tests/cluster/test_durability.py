"""No program survives the loss of its only disk, so the administrator is told what that loss would take."""

import os
import re

from gridtwin.cluster.bootstrap import describe_first_start
from gridtwin.cluster.durability import find_shared_mount_point
from gridtwin.cluster.initialization import get_profile_path, initialize_cluster
from gridtwin.cluster.layout import Layout
from gridtwin.runtime.config_file import load_config
from gridtwin.runtime.profile import load_profile
from tests.cluster.test_commands import fetch_url
from tests.rollout.support import run_command, wait_until


def get_mount_point(path):
    return str(next(filter(os.path.ismount, (path, *path.parents))))


def test_init_names_the_file_system_that_the_replicas_share(small_system, tmp_path):
    text = describe_first_start(initialize_cluster(tmp_path / "one", small_system, Layout(shard_count=1)))
    assert f"share the file system {get_mount_point(tmp_path)}. " in text
    config_path = initialize_cluster(tmp_path / "three", small_system, Layout(shard_count=1), hosts=["a", "b", "c"])
    assert "share" not in describe_first_start(config_path).replace(str(tmp_path), "")
    config = load_config(config_path)
    assert find_shared_mount_point(config, [node for node in config.nodes if node.shard == 0], "a") is None


async def test_the_status_and_the_metrics_name_the_file_system_and_the_age_of_the_backup(running_cluster, tmp_path):
    config_path, node = running_cluster.config_path, running_cluster.config.get_node("log-0-0")
    mount_point, credential = (
        get_mount_point(config_path),
        load_profile(get_profile_path(config_path, "viewer")).credential,
    )

    async def has_metrics():
        metrics = fetch_url(f"http://{node.monitoring_address}/metrics", credential)[1]
        return f'shared_device{{mount_point="{mount_point}"}} 1.0' in metrics and "backup_age_seconds +Inf" in metrics

    async def back_up():
        return (await run_command("backup", config_path, tmp_path / "backup"))[0] == 0

    await wait_until(has_metrics)
    expected = f"share the file system {mount_point}. Its loss takes everything since the last backup "
    assert expected + "(none is recorded)" in (await run_command("cluster", "status", config_path))[1]
    await wait_until(back_up)
    assert re.search(re.escape(expected) + r"\(0\.\d h old\)", (await run_command("cluster", "status", config_path))[1])
