"""Recognizes a metadata store that has gone back in time, by a version that is known without it.

The whole store can: the embedded one on an old image, and etcd if a member on an old image forms a quorum with one
that was absent.
"""

import asyncio
import contextlib
import math
import time
from collections import Counter

import msgspec

from gridtwin.errors import UnavailableError
from gridtwin.log.status import GetLogStatus, LogNodeStatus
from gridtwin.runtime.config import NodeConfig
from gridtwin.runtime.context import NodeContext
from gridtwin.runtime.files import read_checked_json

REQUEST_TIMEOUT_S = 2.0
POLL_INTERVAL_S = 0.05
ABSENT_SHARD_TIMEOUT_S = 5.0
"""After one shard has answered, the others are awaited for this long. A version needs only one shard."""
RESTORED_VERSION_NAME = "restored-version.json"
"""In the directory of a sequencer that was restored from a backup."""


class VersionWitness:
    def __init__(self, is_informed: bool = False) -> None:
        self.version = 0
        """It has been committed, so an intact head has at least this version."""
        self.is_informed = is_informed
        """Whether `version` covers the time before this process started."""
        self.restored_version = 0
        """The newest version of the backup that this node was restored from. Clients may have seen any later one."""

    def record_version(self, version: int) -> None:
        """`version` is from a leading sequencer, whose own witness was informed."""
        self.version, self.is_informed = max(self.version, version), True

    async def consult_log(self, context: NodeContext) -> None:
        """Return once the witness is informed. Any two replicas of a shard have all of its manifests together."""
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
            self.restored_version = read_checked_json(context.data_directory / RESTORED_VERSION_NAME, int)
        reply_counts: Counter[int] = Counter()
        requests = [
            asyncio.create_task(self._ask_node(context, node, reply_counts)) for node in context.config.get_nodes("log")
        ]
        deadline_s = math.inf
        try:
            while not self.is_informed:
                await asyncio.sleep(POLL_INTERVAL_S)
                if shard_count := sum(count >= 2 for count in reply_counts.values()):
                    deadline_s = min(deadline_s, time.monotonic() + ABSENT_SHARD_TIMEOUT_S)
                self.is_informed |= shard_count == context.config.total_shard_count or time.monotonic() > deadline_s
        finally:
            for request in requests:
                request.cancel()

    async def _ask_node(self, context: NodeContext, node: NodeConfig, reply_counts: Counter[int]) -> None:
        client, delay_s = context.peers.get(node.rpc_address), POLL_INTERVAL_S
        while True:
            with contextlib.suppress(UnavailableError):
                status = await client.call(GetLogStatus(needs_version=True), LogNodeStatus, REQUEST_TIMEOUT_S)
                if status.shard is not None:
                    self.version = max(self.version, status.version or 0)
                    reply_counts[status.shard] += 1
                    return
            await asyncio.sleep(delay_s := min(1.5 * delay_s, 10 * POLL_INTERVAL_S))
