"""Sends a worker's requests for the review of a crew report to the history nodes."""

import random
from functools import partial

from gridtwin.errors import UnavailableError
from gridtwin.runtime.context import NodeContext
from gridtwin.runtime.rpc import call_hedged
from gridtwin.telemetry.crew_reports.messages import Review, ReviewRequest

HEDGE_DELAY_S = 10.0
TIMEOUT_S = 120.0
"""A review waits for those of all other reports on its node."""


async def request_review(context: NodeContext, request: ReviewRequest) -> Review:
    if not (nodes := context.config.get_nodes("history")):
        raise UnavailableError("the cluster has no history node")
    clients = [context.peers.get(node.rpc_address) for node in random.sample(nodes, len(nodes))]
    attempts = [partial(client.call, request, Review, TIMEOUT_S) for client in clients]
    return (await call_hedged(attempts, HEDGE_DELAY_S))[1]
