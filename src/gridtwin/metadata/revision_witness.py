"""Recognizes an etcd member's disk that was restored from an old copy.

Such a member has forgotten votes and entries that it confirmed. Each member's node therefore records on its disk the
revision that it has reached, and then tells the other two, which record it on theirs.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

import msgspec
import structlog

from gridtwin.errors import UnavailableError
from gridtwin.runtime.context import NodeContext
from gridtwin.runtime.files import write_file_atomically

TIMEOUT_S = 1.0
RETRY_INTERVAL_S = 0.2
MAX_UNANSWERED_COUNT = 5

logger = structlog.get_logger()


class ExchangeRevision(msgspec.Struct):
    """Answered with the highest revision that member `name` has ever reported, this one included."""

    name: str
    revision: int


class RevisionWitness:
    def __init__(self, context: NodeContext) -> None:
        self._name = context.node.name
        self._path = context.data_directory / "revisions.json"
        others = [member for member in context.config.get_nodes("etcd") if member != context.node]
        self._clients = [context.peers.get(member.rpc_address) for member in others]
        self._revisions: dict[str, int] = {}
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
            self._revisions = msgspec.json.decode(self._path.read_bytes(), type=dict[str, int])
        context.server.register(ExchangeRevision, self._handle_exchange)

    async def is_disk_old(self, is_any_peer_running: Callable[[], Awaitable[bool]]) -> bool:
        """Wait until another member answers; without one there is no quorum either."""
        revision, unanswered_count = self._revisions.get(self._name, 0), 0
        while not (known_revisions := await self._exchange_revision(revision)) and self._clients:
            # A member of release 0.1.0 runs but has no handler, and must not block a rolling upgrade.
            unanswered_count = unanswered_count + 1 if await is_any_peer_running() else 0
            if unanswered_count == MAX_UNANSWERED_COUNT:
                break
            await asyncio.sleep(RETRY_INTERVAL_S)
        return any(known > revision for known in known_revisions)

    async def record_revision(self, revision: int) -> None:
        revisions = self._revisions | {self._name: revision}
        try:
            await asyncio.to_thread(write_file_atomically, self._path, msgspec.json.encode(revisions))
        except OSError as error:
            logger.error("etcd_revision_write_failed", error=str(error))
        else:
            await self._exchange_revision(revision)

    async def _exchange_revision(self, revision: int) -> list[int]:
        request = ExchangeRevision(self._name, revision)
        known_revisions = []
        for reply in [client.send_request(request, int, TIMEOUT_S) for client in self._clients]:
            with contextlib.suppress(UnavailableError):
                known_revisions.append(await reply)
        return known_revisions

    def _handle_exchange(self, request: ExchangeRevision) -> int:
        self._revisions[request.name] = max(self._revisions.get(request.name, 0), request.revision)
        return self._revisions[request.name]
