"""When a log node sends away the gateways of areas that have left its shard. It does no I/O and reads no clock.

Until a gateway goes, the node passes its batches on. One that cannot reach its new shard, as behind a proxy or a
firewall, returns and stays for a time that doubles, so no move cuts a gateway off.
"""

import itertools
from collections.abc import Iterable

FIRST_STAY_S = 10.0
MAX_STAY_S = 600.0
MAX_CLOSE_COUNT = 25
"""In one call of `select_due`. All handshakes at once would delay readings."""


class Departures:
    def __init__(self) -> None:
        self._connected_keys: dict[int, None] = {}
        self._stays: dict[int, tuple[float, float]] = {}
        """By gateway key, the end and the duration of the time for which it is accepted."""

    def set_connected_keys(self, keys: Iterable[int]) -> None:
        """Call this at an activation. The order is the same on all replicas, so a gateway's standby goes with it."""
        self._connected_keys = dict.fromkeys(sorted(keys))

    def accept_hello(self, key: int, now_s: float) -> bool:
        """Return False if the gateway must get a Redirect."""
        end_s, duration_s = self._stays.get(key, (now_s, FIRST_STAY_S / 2))
        if now_s < end_s:
            self._connected_keys[key] = None
            return True
        self._stays[key] = now_s + (duration_s := min(2 * duration_s, MAX_STAY_S)), duration_s
        return False

    def select_due(self, now_s: float) -> list[int]:
        """Return the keys whose connections are to be closed now."""
        due = (key for key in self._connected_keys if key not in self._stays or self._stays[key][0] <= now_s)
        keys = list(itertools.islice(due, MAX_CLOSE_COUNT))
        for key in keys:
            del self._connected_keys[key]
        return keys
