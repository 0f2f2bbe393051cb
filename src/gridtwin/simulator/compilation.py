"""Compiles the simulator's kernels ahead of a run."""

import numpy as np

from gridtwin.simulator.encoding import DigestBuilder, encode_flushes
from gridtwin.simulator.tables import LIVE_START_US
from gridtwin.simulator.traffic import Traffic


def warm_up_traffic(traffic: Traffic) -> None:
    """Call each kernel of a gateway process once, so that none is compiled or loaded while it keeps a schedule."""
    gateways = np.zeros(1, np.int32)
    flushes, readings = traffic.generate_flushes(gateways, 0)
    encode_flushes(flushes, readings, np.zeros(1, np.int64))
    DigestBuilder(np.zeros(1, np.int64), np.array([LIVE_START_US]), -2 * LIVE_START_US, 1).add_offered(
        flushes, readings, gateways
    )
    if len(traffic.backlog_window_starts_us):
        traffic.generate_backlog_window(int(traffic.backlog_counts.argmax()), len(traffic.backlog_window_starts_us) - 1)
