"""The size and rate limits of the API. docs/api.md and /openapi.json state the same numbers."""

import time
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass

from gridtwin.errors import UnavailableError

MAX_BODY_BYTES = 64 * 1024
MAX_AUDITED_BODY_BYTES = 8 * 1024
MAX_REQUEST_LINE_BYTES = 32 * 1024
BODY_TIMEOUT_S = 10.0
MAX_SOCKETS = 2048
MAX_SOCKETS_PER_PERSON = 256
MAX_SOCKET_MESSAGE_BYTES = 64 * 1024
MAX_BUFFERED_RESPONSE_BYTES = 256 * 2**20
"""Bulk responses that are being sent; further bulk requests get a retry signal."""
WRITE_TIMEOUT_S = 15.0
"""A client that accepts nothing of a response or an update for this long is disconnected."""
MAX_TRACKED_CLIENTS = 10_000


@dataclass(frozen=True)
class RateLimit:
    """A token bucket. Each person, or each address on a route without a credential, has one per limit and node."""

    name: str
    requests_per_s: float
    burst: int


PUBLIC = RateLimit("public", 1000, 2000)
INTERACTIVE = RateLimit("interactive", 200, 1000)
BULK = RateLimit("bulk", 20, 200)
WRITE = RateLimit("write", 10, 200)
SOCKET_MESSAGES = RateLimit("socket_messages", 500, 1000)
"""Per connection."""
SUBSCRIPTION_CHANGES = RateLimit("subscription_changes", 10, 50)
"""Per connection."""


class RateLimitedError(UnavailableError):
    """Reported with HTTP status 429."""


class TokenBucket:
    def __init__(self, limit: RateLimit, read_clock_s: Callable[[], float] = time.monotonic) -> None:
        self._limit = limit
        self._read_clock_s = read_clock_s
        self._tokens = float(limit.burst)
        self._updated_at_s = read_clock_s()

    def take_token(self) -> None:
        limit, now_s = self._limit, self._read_clock_s()
        self._tokens = min(limit.burst, self._tokens + (now_s - self._updated_at_s) * limit.requests_per_s)
        self._updated_at_s = now_s
        if self._tokens < 1:
            raise RateLimitedError(
                f"rate limit {limit.name!r} of {limit.requests_per_s:g} requests/s (burst {limit.burst}) is exceeded",
                (1 - self._tokens) / limit.requests_per_s,
            )
        self._tokens -= 1


class RateLimiter:
    """The buckets of the most recent `MAX_TRACKED_CLIENTS` (client, limit) pairs."""

    def __init__(self) -> None:
        self._buckets: OrderedDict[tuple[str, RateLimit], TokenBucket] = OrderedDict()

    def take_token(self, client: str, limit: RateLimit) -> None:
        key = (client, limit)
        if key not in self._buckets:
            self._buckets[key] = TokenBucket(limit)
            if len(self._buckets) > MAX_TRACKED_CLIENTS:
                self._buckets.popitem(last=False)
        self._buckets.move_to_end(key)
        self._buckets[key].take_token()
