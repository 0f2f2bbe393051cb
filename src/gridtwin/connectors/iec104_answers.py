"""Counts the interrogations of an IEC 60870-5-104 device and their answers, which do not name their requests.

A device can queue its answers behind its events, and send them late or on the next connection. Another device discards
them. So an interrogation is repeated at once for each earlier one that is unanswered, and only the last answer counts.
"""

from collections import Counter
from collections.abc import Iterable

from gridtwin.arrays import Int64Array

MAX_UNANSWERED_COUNT = 8
"""For each station. It bounds the repetitions after a station has long ignored its interrogations."""


class AnswerTracker:
    def __init__(self, unanswered_counts: dict[int, int]) -> None:
        """`unanswered_counts`, by station, outlasts the connection, and is updated in place."""
        self.awaits_first_frame = True
        self._unanswered_counts = unanswered_counts
        self._stale_counts: dict[int, int] = {}
        """By station, while an interrogation runs or is repeated, the answers that are still to be discarded."""
        self._has_earlier_queue = False
        """The queue may hold, for each station, an answer to another process's request."""
        self._answered_stations: set[int] = set()
        self._terminating_stations: set[int] = set()
        self._value_counts = Counter[int]()
        """By station, in its newest answer."""
        self._expected_value_counts: dict[int, int] = {}
        self._first_keys: dict[int, int] = {}
        """By station, of the first value of its newest answer."""
        self._unterminated_stations: set[int] = set()
        """Their last answer has ended with its timeout, so its remainder may still be queued."""

    def may_be_stale(self, station: int) -> bool:
        """Return whether the answer that is arriving can be for an earlier interrogation."""
        return self._stale_counts.get(station, 0) > 0 or self._may_be_foreign(station)

    def record_first_frame(self, is_answer: bool) -> None:
        self.awaits_first_frame, self._has_earlier_queue = False, not is_answer

    def record_request(self, station: int) -> None:
        self._stale_counts.setdefault(station, self._unanswered_counts.get(station, 0))
        self._value_counts[station] = 0
        self._count_request(station)

    def record_values(self, station: int, keys: Int64Array) -> bool:
        """Return False if `keys` can be the remainder of an unterminated answer. The next begins with the same key."""
        if station in self._unterminated_stations and keys[0] != self._first_keys[station]:
            return False
        self._unterminated_stations.discard(station)
        if not self._value_counts[station]:
            self._first_keys[station] = int(keys[0])
        self._value_counts[station] += len(keys)
        return True

    def finish_unterminated_answer(self, station: int) -> bool:
        """For a termination. Return whether it belongs to an answer that has already ended with its timeout."""
        if is_late := station in self._unterminated_stations:
            self._unterminated_stations.remove(station)
            self._terminating_stations.add(station)
        return is_late

    def record_termination(self, station: int) -> None:
        self._terminating_stations.add(station)
        self._record_answer(station)

    def record_timeout(self, station: int) -> bool:
        """Return whether the answer was complete, although the device has not terminated it."""
        value_count, expected_count = self._value_counts[station], self._expected_value_counts.get(station, 1)
        self._expected_value_counts[station] = value_count or expected_count
        if is_complete := value_count >= expected_count and station not in self._terminating_stations:
            self._record_answer(station)
            self._unterminated_stations.add(station)
        else:
            self._stale_counts.pop(station, None)
            if station in self._unterminated_stations:  # No answer has followed it, so it counts as unanswered again.
                self._unterminated_stations.remove(station)
                self._count_request(station)
        return is_complete

    def record_empty_queue(self, interrogated_stations: Iterable[int]) -> None:
        self._unanswered_counts.clear()
        self._unterminated_stations.clear()
        self._unanswered_counts.update(dict.fromkeys(interrogated_stations, 1))
        self._stale_counts = dict.fromkeys(self._unanswered_counts, 0)
        self.awaits_first_frame = self._has_earlier_queue = False

    def _count_request(self, station: int) -> None:
        self._unanswered_counts[station] = min(self._unanswered_counts.get(station, 0) + 1, MAX_UNANSWERED_COUNT)

    def _may_be_foreign(self, station: int) -> bool:
        return self._has_earlier_queue and station not in self._answered_stations

    def _record_answer(self, station: int) -> None:
        is_foreign, stale_count = self._may_be_foreign(station), self._stale_counts.get(station)
        self._answered_stations.add(station)
        if is_foreign and not stale_count and self._unanswered_counts.get(station, 0) <= 1:
            return  # The only known request may still be unanswered.
        self._unanswered_counts[station] = max(self._unanswered_counts.get(station, 0) - 1, 0)
        if stale_count:
            self._stale_counts[station] = stale_count - 1
        elif stale_count == 0:  # A queue has delivered every earlier answer before this one.
            del self._stale_counts[station], self._unanswered_counts[station]
            self._has_earlier_queue = False
