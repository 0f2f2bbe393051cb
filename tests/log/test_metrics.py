"""The log's gauges on a node that holds no replica."""

import subprocess
import sys


def test_disk_forecast_is_infinite_without_a_replica():
    program = (
        "import gridtwin.log.metrics, prometheus_client;"
        "print(prometheus_client.REGISTRY.get_sample_value('gridtwin_log_days_until_full'))"
    )
    assert float(subprocess.check_output([sys.executable, "-c", program])) == float("inf")
