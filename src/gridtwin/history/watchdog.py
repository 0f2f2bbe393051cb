"""Tells a slow request from a node that has stopped answering."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

PROBE_INTERVAL_S = 1.0
PROBE_TIMEOUT_S = 5.0

Response = TypeVar("Response")


async def wait_while_responsive(
    response: asyncio.Future[Response], probe_node: Callable[[float], Awaitable[object]]
) -> Response:
    """Return `response`, or raise the UnavailableError of the first failed probe. `probe_node` takes a timeout."""
    try:
        while not (await asyncio.wait([response], timeout=PROBE_INTERVAL_S))[0]:
            await probe_node(PROBE_TIMEOUT_S)
        return response.result()
    finally:
        if not response.cancel() and not response.cancelled():
            response.exception()
