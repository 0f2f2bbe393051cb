"""What an etcd node checks and repairs beside its member: the content against its peers', and the space quota."""

import asyncio
import contextlib
import functools
import time
from collections.abc import Callable
from typing import Any

import msgspec
import structlog
from xxhash import xxh3_64

from gridtwin.errors import UnavailableError
from gridtwin.metadata.etcd import EtcdStore, RangePage, RejectedRequestError, read_pages
from gridtwin.metadata.etcd_reconfiguration import collect_results, list_initial_members
from gridtwin.metadata.etcd_values import DamagedValueError
from gridtwin.runtime.config import ClusterConfig, NodeConfig

QUOTA_BYTES = 2 * 2**30
DEFRAGMENTATION_BYTES = QUOTA_BYTES // 4
"""A larger file is defragmented once less than half of it is in use."""
CHECK_INTERVAL_S = 2.0
PAUSE_FACTOR = 30
"""The pause after a comparison is at least this multiple of its duration, which bounds the load on a large store."""
MAX_CHECK_INTERVAL_S = 30.0
MAX_UNANSWERED_CHECK_COUNT = 10
"""A member that fails this many checks in a row, while both of its peers pass them, counts as damaged."""

logger = structlog.get_logger()


class TransferEtcdLeadership(msgspec.Struct):
    """If the receiver's member leads, one on another host than these should."""

    avoided_hosts: list[str]


class MemberMaintenance:
    def __init__(self, store: EtcdStore, node: NodeConfig, get_config: Callable[[], ClusterConfig]) -> None:
        self.status: dict[str, int | str] = {}
        self._store, self._get_config = store, get_config
        self._own_index = store.get_index(node.public_address)
        self._peer_indices: list[int] = []
        """The other members at the last `fetch_peer_revision` that succeeded."""

    async def fetch_own_revision(self) -> int:
        return await self.fetch_revision(self._own_index)

    def _list_other_indices(self) -> list[int]:
        indices = (self._store.get_index(node.public_address) for node in self._get_config().get_nodes("etcd"))
        return [index for index in indices if index != self._own_index]

    async def fetch_revision(self, index: int) -> int:
        """Raises UnavailableError unless the member is part of a quorum."""
        return int((await self._store.post(index, "kv/range", {"key": "AA=="}))["header"]["revision"])

    async def fetch_peer_revision(self) -> int:
        """Return a revision that both peers have. Raises UnavailableError unless they are a quorum by themselves."""
        if (peer_count := len(list_initial_members(self._get_config())) - 1) < 2:
            raise UnavailableError("the member has fewer than two peers")

        async def ask_node(index: int) -> tuple[int, int]:
            return index, await self.fetch_revision(index)

        revisions = dict(await collect_results([*map(ask_node, self._list_other_indices())], peer_count))
        self._peer_indices = sorted(revisions)
        return min(revisions.values())

    async def run(self) -> str:
        """Return the cause once the member is found damaged. Its peers then have everything that is committed."""
        unanswered_count, interval_s = 0, CHECK_INTERVAL_S
        while True:
            await asyncio.sleep(interval_s)
            with contextlib.suppress(UnavailableError):
                await self.reclaim_space()
            try:
                revision = await self.fetch_peer_revision()
            except UnavailableError:
                unanswered_count = 0
                continue
            start_s, interval_s = time.monotonic(), CHECK_INTERVAL_S
            try:
                if await self.is_outvoted(revision):
                    return f"its content at {revision=} differs from that of both other members"
                unanswered_count = 0
                interval_s = min(max(interval_s, PAUSE_FACTOR * (time.monotonic() - start_s)), MAX_CHECK_INTERVAL_S)
            except UnavailableError as error:
                unanswered_count += 1
                if unanswered_count >= MAX_UNANSWERED_CHECK_COUNT:
                    return f"it fails while both other members answer: {error}"

    async def transfer_leadership(self, request: TransferEtcdLeadership) -> None:
        """A transfer to a member that is down would stop writes for an election timeout, so the target is a voter."""
        status = await self._store.post(self._own_index, "maintenance/status", {})
        if status.get("leader") != status["header"]["member_id"]:
            return

        async def fetch_voter_id(index: int) -> str:
            await self.fetch_revision(index)
            peer_status = await self._store.post(index, "maintenance/status", {})
            if peer_status.get("isLearner"):
                raise UnavailableError("the member is a learner")
            return str(peer_status["header"]["member_id"])

        nodes = (node for node in self._get_config().get_nodes("etcd") if node.host not in request.avoided_hosts)
        indices = {self._store.get_index(node.public_address) for node in nodes} - {self._own_index}
        target_id = (await collect_results([*map(fetch_voter_id, indices)], 1))[0]
        await self._store.post(self._own_index, "maintenance/transfer-leadership", {"targetID": target_id})
        logger.info("etcd_leadership_transferred", avoided_hosts=request.avoided_hosts)

    async def reclaim_space(self) -> None:
        """Defragment a mostly empty file. During a space alarm, also compact the history, and then end the alarm."""
        post = functools.partial(self._store.post, self._own_index)
        status = await post("maintenance/status", {})
        alarms: list[dict[str, Any]] = (await post("maintenance/alarm", {"action": "GET"})).get("alarms", [])
        file_bytes = int(status["dbSize"])
        self.status = {"database_bytes": file_bytes, "alarms": ",".join(sorted({item["alarm"] for item in alarms}))}
        space_alarms = [alarm for alarm in alarms if alarm["alarm"] == "NOSPACE"]
        if space_alarms:
            logger.error("etcd_space_alarm", file_bytes=file_bytes, quota_bytes=QUOTA_BYTES)
            # It is rejected if another member has already compacted this revision.
            with contextlib.suppress(RejectedRequestError):
                await post("kv/compaction", {"revision": status["header"]["revision"], "physical": True})
        elif file_bytes > max(DEFRAGMENTATION_BYTES, 2 * int(status["dbSizeInUse"])):
            # The member stops answering meanwhile.
            await self.fetch_peer_revision()
        else:
            return
        await post("maintenance/defragment", {})
        if int((await post("maintenance/status", {}))["dbSize"]) < 0.9 * QUOTA_BYTES:
            # A running member ends its own alarm, after its own defragmentation.
            running_ids = set()
            for index in self._list_other_indices():
                with contextlib.suppress(UnavailableError):
                    running_ids.add((await self._store.post(index, "maintenance/status", {}))["header"]["member_id"])
            for alarm in space_alarms:
                if alarm["memberID"] not in running_ids:
                    await post("maintenance/alarm", {**alarm, "action": "DEACTIVATE"})

    async def is_outvoted(self, revision: int) -> bool:
        """Whether both peers have the same content at `revision`, and the own member has another.

        Raises UnavailableError only if the own member fails. The gateway of etcd 3.4 does not offer its hash.
        """
        await self.fetch_revision(self._own_index)
        own_digest = None
        try:
            own_digest = await self._compute_digest(self._own_index, revision)
        except DamagedValueError:
            pass
        except RejectedRequestError as error:
            # After a linearizable read, only a member that has skipped writes lacks the revision.
            if "future revision" not in str(error):
                raise
        try:
            first_digest = await self._compute_digest(self._peer_indices[0], revision)
            return own_digest != first_digest == await self._compute_digest(self._peer_indices[1], revision)
        except UnavailableError:
            return False

    async def _compute_digest(self, index: int, revision: int) -> int:
        async def read_page(request: dict[str, Any]) -> RangePage:
            return await self._store.read_range(index, request)

        digest = xxh3_64()
        for item in await read_pages(read_page, b"\0", b"\0", revision):
            digest.update(b"%d %d %d " % (len(item.key), len(item.entry.value), item.entry.revision))
            digest.update(item.key + item.entry.value)
        return digest.intdigest()
