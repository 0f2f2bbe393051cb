"""The metadata store on etcd 3.4 or later, through its JSON gateway.

A request that is sent during an election is lost without an error, so every operation is hedged across the
members. To make that safe for writes, each stored value starts with a header that identifies the write.

Cancelling an HTTP/1.1 request closes its connection. An abandoned request therefore runs to its end: otherwise a slow
member gets a TLS handshake for each hedge, which keeps it slow (journal/independent-fault-check.md).
"""

import asyncio
import base64
import functools
import os
import random
import ssl
import struct
from collections.abc import Sequence
from typing import Any

import aiohttp
import msgspec

from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.metadata.limits import OPERATION_TIMEOUT_S, get_prefix_end, validate_entry
from gridtwin.metadata.store import Versioned
from gridtwin.protocol.rpc import call_hedged
from gridtwin.runtime.config import Address

HEDGE_DELAY_S = 0.075
MAX_ATTEMPT_COUNT = 24
MAX_MEMBER_REQUEST_COUNT = 8
"""Requests in flight to one member, and therefore connections."""
RESPONSE_TIMEOUT_S = 8.0
"""Longer than etcd's own request timeout (5 s and two election timeouts), so that a live member always responds."""
VALUE_FORMAT_VERSION = 1
VALUE_HEADER = struct.Struct("<B8sq")
"""Format version, random write ID, and the revision that the write replaced."""


def _encode_bytes(data: bytes) -> str:
    return base64.b64encode(data).decode()


def _decode_entry(entry: dict[str, Any]) -> tuple[bytes, int, Versioned]:
    """Return the write ID, the replaced revision and the entry."""
    data = base64.b64decode(entry.get("value", ""))
    if len(data) < VALUE_HEADER.size or data[0] != VALUE_FORMAT_VERSION:
        key = base64.b64decode(entry["key"])
        raise InvalidInputError(f"the value of etcd key={key!r} does not have format version {VALUE_FORMAT_VERSION}")
    _, write_id, replaced_revision = VALUE_HEADER.unpack_from(data)
    return write_id, replaced_revision, Versioned(data[VALUE_HEADER.size :], int(entry["mod_revision"]))


class _MemberClient:
    """Sends requests to one member, on a bounded number of connections that it opens one at a time."""

    def __init__(self, address: Address, ssl_context: ssl.SSLContext, max_request_count: int) -> None:
        self._address = address
        self._max_request_count = max_request_count
        self._ssl_context = ssl_context
        self._session: aiohttp.ClientSession | None = None
        self._requests: set[asyncio.Task[bytes]] = set()
        self._connecting_request: asyncio.Task[bytes] | None = None
        """The request that has no established connection yet."""
        self._has_changed = asyncio.Event()

    async def post(self, method: str, body: bytes) -> bytes:
        """Return the response body. A request that has been started continues after a timeout or cancellation."""
        try:
            async with asyncio.timeout(OPERATION_TIMEOUT_S):
                while self._connecting_request is not None or len(self._requests) >= self._max_request_count:
                    self._has_changed.clear()
                    await self._has_changed.wait()
                task = self._connecting_request = asyncio.create_task(self._send_request(method, body))
                self._requests.add(task)
                task.add_done_callback(self._finish_request)
                await asyncio.wait([task])
        except TimeoutError:
            message = f"etcd member {self._address} did not answer within timeout_s={OPERATION_TIMEOUT_S:g}"
            raise UnavailableError(message) from None
        if task.cancelled():
            raise UnavailableError(f"the client of etcd member {self._address} was closed")
        return task.result()

    async def close(self) -> None:
        for task in self._requests:
            task.cancel()
        await asyncio.gather(*self._requests, return_exceptions=True)
        if self._session is not None:
            await self._session.close()
            self._session = None

    async def _record_connection(self, *_: object) -> None:
        if self._connecting_request is asyncio.current_task():
            self._connecting_request = None
            self._has_changed.set()

    def _finish_request(self, task: asyncio.Task[bytes]) -> None:
        self._requests.discard(task)
        if self._connecting_request is task:
            self._connecting_request = None
        self._has_changed.set()
        if not task.cancelled():
            task.exception()

    async def _send_request(self, method: str, body: bytes) -> bytes:
        if self._session is None:
            trace = aiohttp.TraceConfig()
            trace.on_connection_create_end.append(self._record_connection)
            trace.on_connection_reuseconn.append(self._record_connection)
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(ssl=self._ssl_context, limit=0, keepalive_timeout=120),
                cookie_jar=aiohttp.DummyCookieJar(),
                trace_configs=[trace],
            )
        try:
            async with (
                asyncio.timeout(RESPONSE_TIMEOUT_S),
                self._session.post(f"https://{self._address}/v3/{method}", data=body) as response,
            ):
                reply = await response.read()
        except (aiohttp.ClientError, OSError) as error:
            raise UnavailableError(f"etcd member {self._address} is unreachable: {type(error).__name__}") from error
        if response.status != 200:
            raise UnavailableError(f"etcd member {self._address} answered {response.status}: {reply[:200]!r}")
        return reply


class EtcdStore:
    """A delayed copy of a creating write can recreate a key that was deleted meanwhile, with the same value."""

    def __init__(self, addresses: Sequence[Address], ssl_context: ssl.SSLContext, poll_factor: float = 1.0) -> None:
        """A `poll_factor` above 1 is for one of many clients, whose hedges would keep the members overloaded."""
        max_request_count = max(1, round(MAX_MEMBER_REQUEST_COUNT / poll_factor**2))
        self._members = [_MemberClient(address, ssl_context, max_request_count) for address in addresses]
        self._hedge_delay_s = min(HEDGE_DELAY_S * poll_factor**2, OPERATION_TIMEOUT_S / 2)
        self._attempt_count = max(len(addresses), round(MAX_ATTEMPT_COUNT / poll_factor**2))
        self._preferred_index = random.randrange(len(addresses)) if poll_factor > 1 else 0

    async def get(self, key: str) -> Versioned | None:
        validate_entry(key)
        reply, _ = await self._post_hedged("kv/range", {"key": _encode_bytes(key.encode())})
        return _decode_entry(reply["kvs"][0])[2] if reply.get("kvs") else None

    async def list_prefix(self, prefix: str) -> dict[str, Versioned]:
        request = {"key": _encode_bytes(prefix.encode() or b"\0"), "range_end": _encode_bytes(get_prefix_end(prefix))}
        reply, _ = await self._post_hedged("kv/range", request)
        return {base64.b64decode(entry["key"]).decode(): _decode_entry(entry)[2] for entry in reply.get("kvs", ())}

    async def compare_and_swap(self, key: str, expected_revision: int, value: bytes | None) -> int | None:
        validate_entry(key, value)
        selector = {"key": _encode_bytes(key.encode())}
        write_id = os.urandom(8)
        if value is None:
            operation = {"request_delete_range": selector}
        else:
            header = VALUE_HEADER.pack(VALUE_FORMAT_VERSION, write_id, expected_revision)
            operation = {"request_put": {**selector, "value": _encode_bytes(header + value)}}
        request = {
            "compare": [{**selector, "target": "MOD", "result": "EQUAL", "mod_revision": str(expected_revision)}],
            "success": [operation],
            "failure": [{"request_range": selector}],
        }
        reply, attempt_count = await self._post_hedged("kv/txn", request)
        if reply.get("succeeded"):
            return int(reply["header"]["revision"])
        if attempt_count == 1:
            return None
        if entries := reply["responses"][0]["response_range"].get("kvs"):
            stored_write_id, replaced_revision, entry = _decode_entry(entries[0])
            if stored_write_id == write_id:
                return entry.revision
            if replaced_revision == expected_revision != 0:
                return None
        raise UnavailableError(f"the write of key={key!r} was retried and may have succeeded", 0.0)

    async def close(self) -> None:
        for member in self._members:
            await member.close()

    async def post(self, member_index: int, method: str, request: dict[str, Any]) -> dict[str, Any]:
        """Send one request to one member. The gateway omits fields that have their default value."""
        reply = await self._members[member_index].post(method, msgspec.json.encode(request))
        return msgspec.json.decode(reply, type=dict[str, Any])

    async def _post_hedged(self, method: str, request: dict[str, Any]) -> tuple[dict[str, Any], int]:
        """Return the first successful reply, and the number of copies of `request` that were sent."""
        sent_count = 0

        async def post_copy(member_index: int) -> dict[str, Any]:
            nonlocal sent_count
            sent_count += 1
            return await self.post(member_index, method, request)

        indices = [(self._preferred_index + offset) % len(self._members) for offset in range(self._attempt_count)]
        try:
            async with asyncio.timeout(OPERATION_TIMEOUT_S):
                attempts = [functools.partial(post_copy, index) for index in indices]
                winner, reply = await call_hedged(attempts, self._hedge_delay_s)
        except TimeoutError:
            raise UnavailableError(f"etcd has no quorum: no answer within timeout_s={OPERATION_TIMEOUT_S:g}") from None
        self._preferred_index = indices[winner]
        return reply, sent_count
