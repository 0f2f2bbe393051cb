"""Who is calling, and from which origin."""

import hashlib

from aiohttp import hdrs, web

from gridtwin.errors import AuthenticationError, PermissionDeniedError
from gridtwin.runtime.config import ClusterConfig
from gridtwin.runtime.credentials import Principal
from gridtwin.runtime.profile import ConnectionProfile
from gridtwin.runtime.security import Security, is_loopback

SOCKET_PROTOCOL = "gridtwin"
SOCKET_CREDENTIAL_PREFIX = "credential."
"""A browser cannot set headers on a WebSocket, so it offers its credential as a second subprotocol."""


class AccessControl:
    def __init__(self, config: ClusterConfig, security: Security) -> None:
        self.credentials = security.credentials
        # Browsers share cookies between the ports of a host, so each cluster needs its own name.
        self.cookie_name = "gridtwin-" + hashlib.sha256(b"cookie name" + security.node_token).hexdigest()[:12]
        addresses = tuple(node.public_address for node in config.get_nodes("api"))
        profile = ConnectionProfile(addresses, "", tls=config.tls)
        self.api_urls = [profile.get_url(address) for address in addresses]
        self._origins = set(self.api_urls)
        for url, address in zip(self.api_urls, addresses, strict=True):
            if is_loopback(address.host):
                self._origins.add(f"{url.partition(':')[0]}://localhost:{address.port}")

    def check_origin(self, request: web.Request) -> None:
        """Refuse a request from a page that no API node of this cluster served."""
        origin = request.headers.get(hdrs.ORIGIN)
        if origin is not None and origin not in self._origins and origin.partition("://")[2] != request.host:
            raise PermissionDeniedError(f"origin={origin[:200]!r} is not an API node of this cluster")

    def get_credential(self, request: web.Request) -> str:
        if authorization := request.headers.get(hdrs.AUTHORIZATION):
            scheme, _, credential = authorization.partition(" ")
            if scheme.lower() != "bearer":
                raise AuthenticationError("the Authorization header must have the form 'Bearer CREDENTIAL'")
            return credential.strip()
        for protocol in request.headers.get(hdrs.SEC_WEBSOCKET_PROTOCOL, "").split(","):
            if protocol.strip().startswith(SOCKET_CREDENTIAL_PREFIX):
                return protocol.strip().removeprefix(SOCKET_CREDENTIAL_PREFIX)
        credential = request.cookies.get(self.cookie_name, "")
        # Browsers attach the cookie by themselves, and send Origin with every request that can change something.
        if credential and request.method != hdrs.METH_GET and hdrs.ORIGIN not in request.headers:
            raise PermissionDeniedError(f"a {request.method} request with a cookie needs an Origin header")
        return credential

    def authenticate(self, request: web.Request) -> Principal:
        return self.credentials.authenticate(self.get_credential(request))

    async def add_response_headers(self, request: web.Request, response: web.StreamResponse) -> None:
        headers = response.headers
        headers[hdrs.SERVER] = "gridtwin"
        headers.setdefault(hdrs.CACHE_CONTROL, "no-store")
        headers["X-Content-Type-Options"] = "nosniff"
        headers["Referrer-Policy"] = "same-origin"
        headers["Cross-Origin-Resource-Policy"] = "same-origin"
        headers.add(hdrs.VARY, hdrs.ORIGIN)
        if response.content_type in ("text/html", "text/javascript"):
            peers = " ".join(f"{url} ws{url.removeprefix('http')}" for url in self.api_urls)
            headers["Content-Security-Policy"] = (
                f"default-src 'self'; connect-src 'self' {peers}; img-src 'self' data:; "
                "base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
            )
        # A console fails over to the other API nodes. It sends them a bearer credential, never a cookie.
        if (origin := request.headers.get(hdrs.ORIGIN)) in self._origins:
            headers[hdrs.ACCESS_CONTROL_ALLOW_ORIGIN] = str(origin)
            headers[hdrs.ACCESS_CONTROL_ALLOW_HEADERS] = "Authorization, Content-Type"
            headers[hdrs.ACCESS_CONTROL_ALLOW_METHODS] = "GET, POST, PUT, DELETE"
            headers[hdrs.ACCESS_CONTROL_EXPOSE_HEADERS] = "*"
            headers[hdrs.ACCESS_CONTROL_MAX_AGE] = "600"
