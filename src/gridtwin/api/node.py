"""The API role."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator

import structlog
from aiohttp import web

from gridtwin.api import limits
from gridtwin.api.application import create_application
from gridtwin.api.contingency_alarms import ContingencyAlarms
from gridtwin.api.links import register_link_check
from gridtwin.api.renewals import renew_crew_reports
from gridtwin.api.services import Services
from gridtwin.api.silence import export_silence_metrics
from gridtwin.log.blobs import BlobStore
from gridtwin.log.client import ShardClient
from gridtwin.runtime.connection_limits import compute_connection_limit
from gridtwin.runtime.context import NodeContext
from gridtwin.runtime.http_listener import HttpListener
from gridtwin.runtime.process import retain_freed_memory
from gridtwin.telemetry.client import FrameClient

IDLE_CONNECTION_TIMEOUT_S = 75.0
SHUTDOWN_TIMEOUT_S = 0.2
"""Clients retry on another node, so a restart need not wait for their requests."""

logger = structlog.get_logger()


class _ProtocolErrorHandler(logging.Handler):
    """Logs only the type of aiohttp's errors: their text quotes the malformed header, which may hold a credential."""

    def emit(self, record: logging.LogRecord) -> None:
        error_type = record.exc_info[0] if record.exc_info else None
        logger.info("http_protocol_error", error=error_type.__name__ if error_type else record.msg)


@contextlib.asynccontextmanager
async def serve_http(services: Services) -> AsyncIterator[None]:
    address = services.context.node.public_address
    protocol_logger = logging.Logger("gridtwin.http", logging.WARNING)
    protocol_logger.addHandler(_ProtocolErrorHandler())
    listener = HttpListener(
        "api",
        compute_connection_limit(limits.MAX_ANONYMOUS_CONNECTIONS, 0.25),
        compute_connection_limit(limits.MAX_AUTHENTICATED_CONNECTIONS, 0.5),
    )
    runner = web.AppRunner(
        create_application(services, listener),
        logger=protocol_logger,
        access_log=None,
        auto_decompress=False,
        keepalive_timeout=IDLE_CONNECTION_TIMEOUT_S,
        max_line_size=limits.MAX_REQUEST_LINE_BYTES,
        shutdown_timeout=SHUTDOWN_TIMEOUT_S,
    )
    async with listener.serve(runner, address, services.context.security.get_public_server_context(address)):
        yield


async def run_node(context: NodeContext) -> None:
    retain_freed_memory()
    shards = ShardClient(context)
    services = Services(context, shards, BlobStore(shards), FrameClient(shards))
    await asyncio.to_thread(services.models.active.elements.prepare)
    context.models.add_consumer(services.models)
    context.add_status("subscribers", lambda: services.feed.listener_count)
    context.add_status("pair", services.pairs.get_status)
    register_link_check(context.server, services.heads.get_head, shards)
    async with serve_http(services), asyncio.TaskGroup() as group:
        group.create_task(services.run())
        group.create_task(export_silence_metrics(services.heads, services.reader, services.record_telemetry_loss))
        group.create_task(services.alarms.run())
        group.create_task(renew_crew_reports(services))
        group.create_task(ContingencyAlarms(services).run())
        group.create_task(services.pairs.run())
        group.create_task(services.audit.run_archiving())
        context.set_ready()
        await services.models.active.prepare()
