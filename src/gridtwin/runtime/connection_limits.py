"""Bounds the connections that have presented no credential, so that they cannot use up a node's descriptors."""

import resource
from collections.abc import Callable, Hashable

from prometheus_client import Counter

EVICTED_CONNECTIONS = Counter("gridtwin_evicted_connections", "Connections that a limit closed", ["port"])


def compute_connection_limit(max_count: int, open_file_fraction: float) -> int:
    """Return `max_count`, or the fraction of this process's limit on open files if that is lower."""
    return min(max_count, int(resource.getrlimit(resource.RLIMIT_NOFILE)[0] * open_file_fraction))


class ConnectionLimiter:
    """Above `max_count`, it closes the oldest connection of the client that has the most.

    Refusing the newest instead would let idle connections lock everyone out, and a limit for each address would
    refuse the many clients of one proxy.
    """

    def __init__(self, port_name: str, max_count: int) -> None:
        self._max_count = max_count
        self._evictions = EVICTED_CONNECTIONS.labels(port_name)
        self._clients: dict[Hashable, str] = {}
        self._connections: dict[str, dict[Hashable, Callable[[], None]]] = {}

    def add_connection(self, connection: Hashable, client: str, abort: Callable[[], None]) -> None:
        """Count `connection` as the newest of `client`, also if it was counted before."""
        self.remove_connection(connection)
        self._clients[connection] = client
        self._connections.setdefault(client, {})[connection] = abort
        if len(self._clients) > self._max_count:
            oldest, abort_oldest = next(iter(max(self._connections.values(), key=len).items()))
            self.remove_connection(oldest)
            self._evictions.inc()
            abort_oldest()

    def remove_connection(self, connection: Hashable) -> None:
        if (client := self._clients.pop(connection, None)) is not None:
            del self._connections[client][connection]
            if not self._connections[client]:
                del self._connections[client]
