"""Browser sessions. A session has its own credential, so that signing out ends it without revoking the person's."""

import asyncio
import secrets

import msgspec

from gridtwin.errors import UnavailableError
from gridtwin.runtime.context import NodeContext
from gridtwin.runtime.credentials import Principal
from gridtwin.runtime.peers import list_peer_addresses

PEER_TIMEOUT_S = 1.0
STORE_TIMEOUT_S = 2.0
_RANDOM_BIT_COUNT = 10


class EndSession(msgspec.Struct):
    principal: Principal


class Sessions:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._records = context.security.credentials.records
        context.server.register(EndSession, self._apply_end)

    def create_session(self, principal: Principal) -> Principal:
        """Session IDs ascend, because the oldest sessions end when a person's list of ended ones is full."""
        session_id = self._context.clock.get_time_us() << _RANDOM_BIT_COUNT | secrets.randbits(_RANDOM_BIT_COUNT)
        return msgspec.structs.replace(principal, session_id=session_id)

    async def end_session(self, principal: Principal) -> None:
        """Return once every reachable API node refuses the session; the others learn it from the metadata store."""
        request, context = EndSession(principal), self._context
        self._apply_end(request)
        saving = asyncio.wait_for(self._records.save_changes(context.metadata), STORE_TIMEOUT_S)
        calls = [
            context.peers.get(peer).call(request, bool, PEER_TIMEOUT_S) for peer in list_peer_addresses(context, "api")
        ]
        store_error, *confirmations = await asyncio.gather(saving, *calls, return_exceptions=True)
        if store_error is not None and not all(result is True for result in confirmations):
            raise UnavailableError("the session has ended on this node, but another API node cannot be told yet", 1.0)

    def _apply_end(self, request: EndSession) -> bool:
        self._records.end_session(request.principal)
        return True
