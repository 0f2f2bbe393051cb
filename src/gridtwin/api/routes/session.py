"""Signing a browser in and out."""

import contextlib

import msgspec
from aiohttp import web

from gridtwin.api.limits import SIGN_IN
from gridtwin.api.routing import Call, RouteTable
from gridtwin.errors import AuthenticationError
from gridtwin.runtime.credentials import Principal

routes = RouteTable("Session")


class SessionPair(msgspec.Struct):
    centre: str
    partner: str
    partner_urls: list[str]
    """Its API nodes accept the session's credential too."""


class Session(msgspec.Struct):
    name: str
    role: str
    credential: str
    """The caller's credential. The console needs it for API nodes on other hosts, which never get the cookie."""
    api_urls: list[str]
    pair: SessionPair | msgspec.UnsetType = msgspec.UNSET


def _describe_session(call: Call, credential: str) -> Session:
    urls = call.services.access.list_reachable_urls(call.request)
    session = Session(call.principal.name, call.principal.role, credential, urls)
    if (partner := call.services.access.credentials.registry.partner) is not None:
        session.pair = SessionPair(partner.own_name, partner.name, call.services.access.partner_urls)
    return session


def _find_session(call: Call, credential: str) -> Principal | None:
    with contextlib.suppress(AuthenticationError):
        if (principal := call.services.access.credentials.authenticate(credential)).session_id:
            return principal
    return None


@routes.add("GET", "/v1/session")
async def get_session(call: Call) -> Session:
    """Return the caller's name and role, and the API nodes."""
    return _describe_session(call, call.services.access.get_credential(call.request))


@routes.add("POST", "/v1/session", rate_limit=SIGN_IN, response_type=Session)
async def sign_in(call: Call) -> web.StreamResponse:
    """Begin a session, and store its credential in a cookie that lasts until the browser closes.

    A browser has one session for all of its tabs: the same person's continues, and another person's ends.
    """
    access, sessions, principal = call.services.access, call.services.sessions, call.principal
    credential, cookie = access.get_credential(call.request), access.get_cookie_credential(call.request)
    earlier = _find_session(call, cookie)
    if earlier is not None and principal in (earlier, msgspec.structs.replace(earlier, session_id=0)):
        principal, credential = earlier, cookie
    elif earlier is not None:
        await sessions.end_session(earlier)
    if not principal.session_id:
        credential = access.credentials.sign_session(sessions.create_session(principal), credential)
    session = _describe_session(call, credential)
    response = web.Response(body=msgspec.json.encode(session), content_type="application/json")
    is_secure = call.request.secure or call.request.headers.get("Origin", "").startswith("https:")
    cookie_name = call.services.access.cookie_name
    response.set_cookie(cookie_name, session.credential, path="/v1", httponly=True, samesite="Strict", secure=is_secure)
    return response


@routes.add("DELETE", "/v1/session", role=None)
async def sign_out(call: Call) -> web.StreamResponse:
    """End the session of the cookie or the bearer credential on every API node, and delete the cookie."""
    if (principal := _find_session(call, call.services.access.get_credential(call.request))) is not None:
        await call.services.sessions.end_session(principal)
    response = web.json_response({})
    response.del_cookie(call.services.access.cookie_name, path="/v1")
    return response
