"""Token buckets for the limits of each client."""

import time
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass

from gridtwin.errors import UnavailableError

MAX_TRACKED_CLIENTS = 10_000


@dataclass(frozen=True)
class RateLimit:
    """A token bucket. Each person, or each address on a route without a credential, has one per limit and node."""

    name: str
    requests_per_s: float
    burst: float
    unit: str = "requests"


class RateLimitedError(UnavailableError):
    """Reported with HTTP status 429."""


class TokenBucket:
    def __init__(self, limit: RateLimit, read_clock_s: Callable[[], float] = time.monotonic) -> None:
        self._limit = limit
        self._read_clock_s = read_clock_s
        self._tokens = float(limit.burst)
        self._updated_at_s = read_clock_s()

    def take_token(self, count: float = 1) -> None:
        if (wait_s := self.reserve_tokens(count)) > 0:
            self._tokens += count
            limit = self._limit
            rate = f"{limit.requests_per_s:g} {limit.unit}/s"
            raise RateLimitedError(f"rate limit {limit.name!r} of {rate} (burst {limit.burst}) is exceeded", wait_s)

    def require_tokens(self, count: int) -> None:
        """Raise RateLimitedError unless `count` tokens are available. None is taken."""
        self.take_token(count)
        self.return_tokens(count)

    def return_tokens(self, count: float) -> None:
        self._tokens = min(self._limit.burst, self._tokens + count)

    def reserve_tokens(self, count: float) -> float:
        """Take `count` tokens, also if that leaves a debt, and return the seconds until the debt is repaid."""
        limit, now_s = self._limit, self._read_clock_s()
        self._tokens = min(limit.burst, self._tokens + (now_s - self._updated_at_s) * limit.requests_per_s) - count
        self._updated_at_s = now_s
        return max(0.0, -self._tokens / limit.requests_per_s)


class RateLimiter:
    """The buckets of the most recent `MAX_TRACKED_CLIENTS` (client, limit) pairs."""

    def __init__(self) -> None:
        self._buckets: OrderedDict[tuple[str, RateLimit], TokenBucket] = OrderedDict()

    def get_bucket(self, client: str, limit: RateLimit) -> TokenBucket:
        key = (client, limit)
        if key not in self._buckets:
            self._buckets[key] = TokenBucket(limit)
            if len(self._buckets) > MAX_TRACKED_CLIENTS:
                self._buckets.popitem(last=False)
        self._buckets.move_to_end(key)
        return self._buckets[key]

    def take_token(self, client: str, limit: RateLimit, count: float = 1) -> None:
        self.get_bucket(client, limit).take_token(count)
