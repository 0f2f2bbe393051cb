"""When a log node sends away the gateways of areas that have left its shard. It does no I/O and reads no clock.

Until a gateway goes, the node passes its batches on. It is first invited to its new shard, so that it can connect there
before it leaves. One that cannot reach that shard, as behind a proxy or a firewall, returns and stays for a time that
doubles, so no move cuts a gateway off.
"""

from collections.abc import Iterable

GATEWAYS_PER_S = 100.0
"""All handshakes at once would delay the new shard's readings."""
INVITATION_INTERVAL_S = 1.0
INVITATION_COUNT = 10
FIRST_STAY_S = 10.0
MAX_STAY_S = 600.0


class Departures:
    def __init__(self) -> None:
        self._schedule: dict[int, tuple[float, int]] = {}
        """By key of a connected gateway, the time of its next step and the number of its remaining invitations."""
        self._stays: dict[int, tuple[float, float]] = {}
        """By gateway key, the end and the duration of the time for which its Hello is accepted."""

    def set_connected_keys(self, keys: Iterable[int], now_s: float) -> None:
        """Call this at an activation."""
        self._schedule = {
            key: (now_s + rank / GATEWAYS_PER_S, INVITATION_COUNT) for rank, key in enumerate(sorted(keys))
        }

    def accept_hello(self, key: int, now_s: float) -> bool:
        """Return False if the gateway must get a Redirect."""
        end_s, duration_s = self._stays.get(key, (now_s, FIRST_STAY_S / 2))
        if now_s < end_s:
            self._schedule.setdefault(key, (end_s, INVITATION_COUNT))
            return True
        self._stays[key] = now_s + (duration_s := min(2 * duration_s, MAX_STAY_S)), duration_s
        return False

    def take_due_steps(self, now_s: float) -> list[tuple[int, bool]]:
        """Return the key of each gateway that is to be invited now, and whether its connections are to be closed."""
        due = [(key, count) for key, (time_s, count) in self._schedule.items() if time_s <= now_s]
        for key, count in due:
            del self._schedule[key]
            if count:
                self._schedule[key] = now_s + INVITATION_INTERVAL_S, count - 1
        return [(key, not count) for key, count in due]
