"""The cluster that a scenario describes, as arguments of `initialize_cluster`."""

from pathlib import Path
from typing import Any

from msgspec.structs import replace

from gridtwin.cluster.layout import Layout
from gridtwin.runtime.config import EstimationConfig, LogConfig
from gridtwin.simulator.scenario import Scenario


def get_layout(scenario: Scenario) -> Layout:
    cluster = scenario.cluster
    return Layout(
        shard_count=cluster.shard_count,
        result_shard_count=cluster.result_shard_count,
        worker_count=cluster.worker_count,
        sequencer_count=cluster.sequencer_count,
        api_count=cluster.api_count,
        history_count=cluster.history_count,
        whatif_count=cluster.whatif_count,
        spare_count=cluster.spare_log_count or None,
        metadata=cluster.metadata,
    )


def get_cluster_settings(scenario: Scenario, archive_directory: Path | None = None) -> dict[str, Any]:
    cluster = scenario.cluster
    estimation = EstimationConfig()
    if cluster.version_interval_ms is not None:
        estimation = replace(estimation, version_interval_ms=cluster.version_interval_ms)
    if cluster.as_of_lag_ms is not None:
        estimation = replace(estimation, as_of_lag_ms=cluster.as_of_lag_ms)
    names = ("replace_after_s", "compact_after_s", "scrub_interval_s", "archive_after_s", "retention_s")
    log = LogConfig(**{name: value for name in names if (value := getattr(cluster, name)) is not None})
    log = replace(log, compaction=cluster.compact_after_s is not None)
    if cluster.archive_after_s is not None and archive_directory is not None:
        log = replace(log, archive=str(archive_directory.absolute()), archive_is_redundant=True)
    return {"tls": "always" if cluster.tls else "off_loopback", "log": log, "estimation": estimation}
