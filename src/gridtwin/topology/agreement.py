"""How the workers come to use the same reduced system. It keeps no state, so a cancelled attempt cannot mislead it."""

from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

GroupSet = frozenset[int]


class Proposal(msgspec.Struct, frozen=True, array_like=True):
    """What each worker tells all others before an attempt."""

    active: GroupSet
    """The groups that its estimator has expanded."""
    requested: GroupSet
    """The groups of its own areas that should be, or stay, expanded."""
    candidate: GroupSet | None = None
    """Those of the estimator that it is preparing."""
    is_ready: bool = False
    has_border_outage: bool | None = None
    """Whether its last state had an outage whose proof needs other areas. None from a worker of release 0.5.0."""


class Decision(NamedTuple):
    active: GroupSet
    """For this attempt. A worker that lacks it builds it at once."""
    candidate: GroupSet | None


def decide_expansion(proposals: Sequence[Proposal], is_immediate: bool, max_idle_count: int) -> Decision:
    """`proposals` are all workers', in the same order everywhere. Without `is_immediate`, none waits for a build.

    Each change restarts the searches. So a group is compacted again only when another one is expanded, or when over
    `max_idle_count` are not requested.
    """
    requested = frozenset().union(*(item.requested for item in proposals))
    candidates = {item.candidate for item in proposals}
    candidate = candidates.pop() if len(candidates) == 1 else None
    if candidate is not None and all(item.is_ready for item in proposals):
        return Decision(candidate, None)  # It may end the suspicions that have arisen meanwhile.
    active = Counter(item.active for item in proposals).most_common(1)[0][0]
    if requested <= active and len(active - requested) <= max_idle_count:
        return Decision(active, None)
    if is_immediate:
        return Decision(requested, None)
    return Decision(active, requested if candidate is None else candidate)
