"""Finds a machine that runs, but delays every message, and so every attempt. See journal/nine-machines.md.

The measure is the round trip to a nearly idle node of each host, beyond the shortest one. It depends neither on the
host's distance nor on its share of the work, and also shows when an excluded host has recovered.
"""

import asyncio
import math
import statistics
from collections import defaultdict, deque
from collections.abc import Callable, Mapping

from gridtwin.errors import GridtwinError
from gridtwin.runtime.clock import GetWallTime, WallTime
from gridtwin.runtime.config import ClusterConfig, NodeConfig
from gridtwin.runtime.context import NodeContext
from gridtwin.runtime.tls_policy import is_loopback

PROBE_INTERVAL_S = 0.1
PROBE_TIMEOUT_S = 0.25
"""A host that does not answer in this time has failed, which other rules handle."""
MIN_HOST_COUNT = 4
MAX_HOST_COUNT = 24
SAMPLE_COUNT = 30
MAX_SAMPLE_S = 0.03
"""A longer delay counts as this, so that a single stall excludes nobody."""
MIN_DELAY_S = 0.007
MIN_DELAY_RATIO = 2.5
"""A slow host's mean delay is at least MIN_DELAY_S, and this multiple of the median host's. With less, its worker
delays an attempt by less than its areas would on the two neighbours."""
MIN_REMAINING_SHARE = 0.75
"""Of the configured workers. A slow host's are used if fewer would remain without them."""
EXCLUSION_S = 30.0
"""After the host was last found slow."""
REPLACEMENT_DELAY_S = 5.0
"""After the same time, another host can be excluded instead. Sequencers that disagree then do not alternate."""
MAX_BACKOFF_FACTOR = 16
"""Both times double, up to this factor, when a host is excluded again: it may be slow only while it has work."""
BACKOFF_MEMORY_S = 900.0


class SlowHostDetector:
    """At most one host is excluded at a time. No I/O; time is an argument."""

    def __init__(self, worker_hosts: Mapping[str, str]) -> None:
        self.worker_hosts = worker_hosts
        """Of the configured workers, by name."""
        self._round_trips_s: defaultdict[str, deque[float]] = defaultdict(lambda: deque(maxlen=SAMPLE_COUNT))
        self._excluded_host, self._found_at_s = "", -math.inf
        self._backoff_factor = 1
        self._histories: dict[str, tuple[int, float]] = {}
        """By host, its last backoff factor and `_found_at_s`."""

    def record_round_trip(self, host: str, round_trip_s: float | None) -> None:
        if round_trip_s is None:
            self._round_trips_s.pop(host, None)
        else:
            self._round_trips_s[host].append(round_trip_s)

    def find_slow_host(self) -> str | None:
        delays_s = {
            host: _compute_mean_delay_s(items)
            for host, items in self._round_trips_s.items()
            if len(items) == SAMPLE_COUNT
        }
        if len(delays_s) < MIN_HOST_COUNT:
            return None
        limit_s = max(MIN_DELAY_S, MIN_DELAY_RATIO * statistics.median(delays_s.values()))
        slow_hosts = [host for host, delay_s in delays_s.items() if delay_s >= limit_s]
        return max(slow_hosts, key=lambda host: (host == self._excluded_host, delays_s[host]), default=None)

    def exclude_host(self, host: str, now_s: float) -> None:
        if host != (excluded_host := self.get_excluded_host(now_s)):
            if excluded_host is not None and now_s - self._found_at_s < self._backoff_factor * REPLACEMENT_DELAY_S:
                return
            factor, found_at_s = self._histories.get(host, (1, -math.inf))
            self._backoff_factor = min(2 * factor, MAX_BACKOFF_FACTOR) if now_s - found_at_s < BACKOFF_MEMORY_S else 1
        self._excluded_host, self._found_at_s = host, now_s
        self._histories[host] = self._backoff_factor, now_s

    def get_excluded_host(self, now_s: float) -> str | None:
        return self._excluded_host if now_s - self._found_at_s < self._backoff_factor * EXCLUSION_S else None

    def select_workers(self, workers: list[str], now_s: float) -> list[str]:
        if (host := self.get_excluded_host(now_s)) is None:
            return workers
        remaining = [name for name in workers if self.worker_hosts.get(name) != host]
        return remaining if len(remaining) >= MIN_REMAINING_SHARE * len(self.worker_hosts) else workers


def _compute_mean_delay_s(round_trips_s: deque[float]) -> float:
    shortest_s = min(round_trips_s)
    return statistics.fmean(min(item - shortest_s, MAX_SAMPLE_S) for item in round_trips_s)


def select_probed_nodes(config: ClusterConfig) -> list[NodeConfig]:
    """Return a nearly idle node of each host that has one, and a node that every attempt waits for."""
    awaited_hosts = {node.host for node in config.nodes if node.role in ("worker", "sequencer", "etcd")}
    spares = [node for node in config.get_nodes("log") if node.shard is None]
    nodes: dict[str, NodeConfig] = {}
    for node in (*config.get_nodes("etcd"), *config.get_nodes("sequencer"), *spares):
        if node.host in awaited_hosts and not is_loopback(node.host):
            nodes.setdefault(node.host, node)
    return list(nodes.values())[:MAX_HOST_COUNT] if len(nodes) >= MIN_HOST_COUNT else []


async def probe_hosts(
    context: NodeContext, detector: SlowHostDetector, handle_slow_host: Callable[[str], None]
) -> None:
    """Run until cancelled. A slow machine of this node delays every probe alike, so only another node finds it."""
    get_time_s, config, nodes = asyncio.get_running_loop().time, None, list[NodeConfig]()

    async def probe_node(node: NodeConfig) -> None:
        start_s = get_time_s()
        try:
            await context.peers.get(node.rpc_address, "probe").call(GetWallTime(), WallTime, PROBE_TIMEOUT_S)
        except GridtwinError:
            detector.record_round_trip(node.host, None)
        else:
            detector.record_round_trip(node.host, get_time_s() - start_s)

    while True:
        if config is not context.config:
            for node in nodes:
                detector.record_round_trip(node.host, None)
            config, nodes = context.config, select_probed_nodes(context.config)
        await asyncio.gather(asyncio.sleep(PROBE_INTERVAL_S), *map(probe_node, nodes))
        if (host := detector.find_slow_host()) is not None:
            handle_slow_host(host)
