"""The aiohttp application: every request passes origin, credential, rate, role and input checks, in that order."""

import asyncio
import contextlib
import functools
import importlib
import math
import time
import uuid
from collections.abc import Awaitable, Callable, Sequence
from typing import Any

import msgspec
import structlog
from aiohttp import hdrs, web
from prometheus_client import Counter, Histogram

from gridtwin.api import limits
from gridtwin.api.access import CLIENT_KEY
from gridtwin.api.cpu_shares import CPU_SHARES_KEY, CpuShares
from gridtwin.api.limits import BODY_TIMEOUT_S, MAX_AUDITED_BODY_BYTES, MAX_BODY_BYTES
from gridtwin.api.routes import partner
from gridtwin.api.routing import Call, Route, RouteTable
from gridtwin.api.services import Services
from gridtwin.errors import GridtwinError, InvalidInputError, UnavailableError
from gridtwin.model.times import format_time
from gridtwin.protocol.operator import DEGRADED_HEADER, AuditRecord, ErrorDetail, ErrorResponse
from gridtwin.protocol.subscription import HISTORY_ID_HEADER
from gridtwin.runtime.http_listener import HttpListener
from gridtwin.runtime.rate_limits import RateLimitedError, RateLimiter

ROUTE_MODULES = (
    "gridtwin.api.routes.state",
    "gridtwin.api.routes.subscription",
    "gridtwin.api.routes.model",
    "gridtwin.api.routes.telemetry",
    "gridtwin.api.routes.overrides",
    "gridtwin.api.routes.alarms",
    "gridtwin.api.routes.history",
    "gridtwin.api.routes.what_if",
    "gridtwin.api.routes.contingencies",
    "gridtwin.api.routes.session",
    "gridtwin.api.routes.operations",
    "gridtwin.api.routes.console",
)
"""Each has a `routes: RouteTable`."""

_STATUS_BY_CODE = {
    "invalid_input": 400,
    "unauthenticated": 401,
    "permission_denied": 403,
    "not_found": 404,
    "deleted": 410,
    "unavailable": 503,
}

REQUESTS = Counter("gridtwin_api_requests", "HTTP requests by route and status.", ["route", "status"])
REQUEST_SECONDS = Histogram("gridtwin_api_request_seconds", "Time to answer an HTTP request.", ["route"])

logger = structlog.get_logger()
RequestHandler = Callable[[web.Request], Awaitable[web.StreamResponse]]


def load_route_tables() -> list[RouteTable]:
    return [importlib.import_module(name).routes for name in ROUTE_MODULES]


def create_json_response(value: Any, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), status=status, content_type="application/json")


def create_error_response(error: Exception) -> web.Response:
    retry_after_s = error.retry_after_s if isinstance(error, UnavailableError) else None
    if isinstance(error, GridtwinError):
        status = 429 if isinstance(error, RateLimitedError) else _STATUS_BY_CODE.get(error.code, 500)
        code, message = error.code, str(error)
    elif isinstance(error, web.HTTPException):
        status, code, message = error.status, "not_found" if error.status == 404 else "invalid_input", str(error.text)
    else:
        logger.error("request_failed", exc_info=error)
        status, code, message = 500, GridtwinError.code, "internal error; the API node's log has the details"
    message = message.encode(errors="replace").decode()
    response = create_json_response(ErrorResponse(ErrorDetail(code, message, retry_after_s)), status)
    if retry_after_s is not None:
        response.headers[hdrs.RETRY_AFTER] = str(math.ceil(retry_after_s))
    if status == 401:
        response.headers[hdrs.WWW_AUTHENTICATE] = "Bearer"
    return response


async def _execute(route: Route, call: Call, data: bytes) -> web.StreamResponse:
    try:
        if route.role is not None:
            call.require_valid_credential()
            call.principal.require_role(route.role)
        result = await route.handler(call, **route.parse_arguments(call.request, data))
        is_sent = isinstance(result, web.StreamResponse) and result.prepared
        if route.role is not None and route.method == hdrs.METH_GET and not is_sent:
            call.require_valid_credential()
        return result if isinstance(result, web.StreamResponse) else create_json_response(result)
    except Exception as error:
        return create_error_response(error)


async def _execute_audited(
    limiter: RateLimiter, route: Route, call: Call, data: bytes, refusal: Exception | None = None
) -> web.StreamResponse:
    """Record the request before it has any effect, and its outcome afterwards. With `refusal`, it is only recorded."""
    record = AuditRecord(
        id=uuid.uuid4().hex,
        time=format_time(call.services.context.clock.get_time_us()),
        name=call.principal.name,
        role=call.principal.role,
        method=route.method,
        path=call.request.raw_path.encode(errors="replace").decode()[: limits.MAX_AUDITED_PATH_LENGTH],
        body=data[:MAX_AUDITED_BODY_BYTES].decode(errors="replace"),
    )
    limit = limits.AUDIT_BYTES if call.principal.has_role(route.role or "viewer") else limits.FORBIDDEN_AUDIT_BYTES
    limiter.take_token(call.request[CLIENT_KEY], limit, 2 * len(msgspec.json.encode(record)))
    await call.services.audit.append(record)
    response = await _execute(route, call, data) if refusal is None else create_error_response(refusal)
    # The request has had its effect, so a failure to record the outcome must not invite a retry.
    with contextlib.suppress(UnavailableError):
        await call.services.audit.append(msgspec.structs.replace(record, status=response.status))
    return response


async def _read_body(route: Route, request: web.Request) -> bytes:
    if "body" not in route.annotations:
        return b""
    if (request.content_length or 0) > route.max_body_bytes:
        raise web.HTTPRequestEntityTooLarge(route.max_body_bytes, request.content_length or 0)
    try:
        async with asyncio.timeout(BODY_TIMEOUT_S):
            return await request.clone(client_max_size=route.max_body_bytes).read()
    except (TimeoutError, web.RequestPayloadError, ConnectionError) as error:
        raise InvalidInputError(f"the request body was malformed or incomplete after {BODY_TIMEOUT_S} s") from error


def _create_handler(route: Route, services: Services, limiter: RateLimiter, listener: HttpListener) -> RequestHandler:
    async def handle_request(request: web.Request) -> web.StreamResponse:
        if not route.is_audited:
            services.access.check_origin(request)
        try:
            principal = services.access.authenticate(request)
        except GridtwinError:
            services.access.check_origin(request)
            if route.role is not None:
                raise
            principal = None
        if principal is not None:
            request[CLIENT_KEY] = f"{principal.role}/{principal.name}"
            listener.assign_connection(request, request[CLIENT_KEY])
        limiter.take_token(request[CLIENT_KEY], route.rate_limit)
        call = Call(request, services, principal)
        try:
            if route.is_audited:
                services.access.check_origin(request)
            data = await _read_body(route, request)
        except (GridtwinError, web.HTTPException) as error:
            if not route.is_audited:
                raise
            return await _execute_audited(limiter, route, call, b"", error)
        if principal is not None and route.method != hdrs.METH_GET:
            await request.app[CPU_SHARES_KEY].wait_for_write(principal.name, limits.PROMPT_WRITES)
        execute = functools.partial(_execute_audited, limiter) if route.is_audited else _execute
        if principal is None or route.role is None:  # A readiness probe must not wait behind its person's requests.
            return await execute(route, call, data)
        return await request.app[CPU_SHARES_KEY].run_in_share(
            principal.name, limits.REQUEST_CPU, lambda: execute(route, call, data)
        )

    return handle_request


def _create_partner_handler(
    route: Route, services: Services, limiter: RateLimiter, listener: HttpListener
) -> RequestHandler:
    async def handle_request(request: web.Request) -> web.StreamResponse:
        limiter.take_token(request[CLIENT_KEY], limits.PUBLIC)
        services.context.security.require_partner_token(services.access.get_credential(request))
        listener.assign_connection(request, "partner")
        return await _execute(route, Call(request, services, None), await _read_body(route, request))

    return handle_request


def create_application(
    services: Services, listener: HttpListener, tables: Sequence[RouteTable] | None = None
) -> web.Application:
    @web.middleware
    async def translate_errors(request: web.Request, handler: RequestHandler) -> web.StreamResponse:
        started_at_s = time.monotonic()
        request[CLIENT_KEY] = str(request.remote)
        response: web.StreamResponse
        try:
            if request.method == hdrs.METH_OPTIONS:
                services.access.check_origin(request)
                limiter.take_token(request[CLIENT_KEY], limits.PUBLIC)
                return web.Response(status=204)
            response = await handler(request)
        except Exception as error:
            response = create_error_response(error)
        resource = request.match_info.route.resource
        path = resource.canonical if resource else "unknown"
        REQUESTS.labels(path, response.status).inc()
        if not isinstance(response, web.WebSocketResponse):
            REQUEST_SECONDS.labels(path).observe(time.monotonic() - started_at_s)
        if 400 <= response.status < 500:
            try:
                limiter.take_token(request[CLIENT_KEY], limits.PROMPT_REFUSALS)
            except RateLimitedError:
                listener.close_if_refused(request, response)
                await asyncio.sleep(limits.REFUSAL_DELAY_S)
        return response

    async def add_centre_headers(request: web.Request, response: web.StreamResponse) -> None:
        if (manifest := services.reader.newest_manifest) is not None:
            response.headers[HISTORY_ID_HEADER] = manifest.history_id
        if services.pairs.pairing is not None and services.is_degraded():
            response.headers[DEGRADED_HEADER] = "true"

    application = web.Application(middlewares=[translate_errors], client_max_size=MAX_BODY_BYTES)
    application.on_response_prepare.extend((services.access.add_response_headers, add_centre_headers))
    application[CPU_SHARES_KEY] = CpuShares()
    limiter = RateLimiter()
    for table in load_route_tables() if tables is None else tables:
        for route in table.routes:
            application.router.add_route(route.method, route.path, _create_handler(route, services, limiter, listener))
    for route in partner.routes.routes:
        application.router.add_route(
            route.method, route.path, _create_partner_handler(route, services, limiter, listener)
        )
    return application
