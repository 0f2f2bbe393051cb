"""Signing a browser in and out."""

import msgspec
from aiohttp import web

from gridtwin.api.routing import Call, RouteTable

routes = RouteTable("Session")


class Session(msgspec.Struct):
    name: str
    role: str
    credential: str
    """The caller's own credential. The console needs it for API nodes on other hosts, which never get the cookie."""
    api_urls: list[str]


def _describe_session(call: Call) -> Session:
    access = call.services.access
    return Session(call.principal.name, call.principal.role, access.get_credential(call.request), access.api_urls)


@routes.add("GET", "/v1/session")
async def get_session(call: Call) -> Session:
    """Return the caller's name and role, and the API nodes."""
    return _describe_session(call)


@routes.add("POST", "/v1/session", response_type=Session)
async def sign_in(call: Call) -> web.StreamResponse:
    """Store the bearer credential in a cookie that lasts until the browser closes."""
    session = _describe_session(call)
    response = web.Response(body=msgspec.json.encode(session), content_type="application/json")
    is_secure = call.request.secure or call.request.headers.get("Origin", "").startswith("https:")
    cookie_name = call.services.access.cookie_name
    response.set_cookie(cookie_name, session.credential, path="/v1", httponly=True, samesite="Strict", secure=is_secure)
    return response


@routes.add("DELETE", "/v1/session", role=None)
async def sign_out(call: Call) -> web.StreamResponse:
    """Delete the cookie."""
    response = web.json_response({})
    response.del_cookie(call.services.access.cookie_name, path="/v1")
    return response
