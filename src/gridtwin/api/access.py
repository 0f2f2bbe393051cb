"""Who is calling, and from which origin."""

import hashlib

import msgspec
from aiohttp import hdrs, web

from gridtwin.errors import AuthenticationError, PermissionDeniedError
from gridtwin.protocol.operator import API_NODES_HEADER
from gridtwin.runtime.config import ClusterConfig
from gridtwin.runtime.credentials import Principal, is_session_credential
from gridtwin.runtime.profile import ConnectionProfile
from gridtwin.runtime.security import Security
from gridtwin.runtime.tls_policy import is_loopback

SOCKET_PROTOCOL = "gridtwin"
SOCKET_CREDENTIAL_PREFIX = "credential."
"""A browser cannot set headers on a WebSocket, so it offers its credential as a second subprotocol."""
CLIENT_KEY = web.RequestKey("client", str)
"""Whose limits a request counts against: a person's once it is authenticated, and its address's before."""


def _list_origins(profile: ConnectionProfile) -> set[str]:
    urls = {address: profile.get_url(address) for address in profile.addresses}
    aliases = (
        f"{url.partition(':')[0]}://localhost:{item.port}" for item, url in urls.items() if is_loopback(item.host)
    )
    return {*urls.values(), *aliases}


class AccessControl:
    def __init__(self, config: ClusterConfig, security: Security) -> None:
        self.credentials = security.credentials
        self._security = security
        self._partner_origins: set[str] = set()
        self.partner_urls: list[str] = []
        self.set_nodes(config)
        self.credentials.add_revocation_listener(self._follow_partner)
        self._follow_partner()

    def set_nodes(self, config: ClusterConfig) -> None:
        addresses = tuple(node.public_address for node in config.get_nodes("api"))
        profile = ConnectionProfile(addresses, "", tls=config.tls)
        self.api_urls = [profile.get_url(address) for address in addresses]
        self._announcement = msgspec.json.encode(addresses).decode()
        self._own_origins = _list_origins(profile)
        self._origins = self._own_origins | self._partner_origins

    def _follow_partner(self) -> None:
        """A console that the partner centre has served changes to this one without loading again."""
        partner = self.credentials.registry.partner
        profile = ConnectionProfile((), "")
        if partner is not None:
            profile = ConnectionProfile(partner.create_profile().addresses, "", tls=partner.tls)
        self.partner_urls, self._partner_origins = list(map(profile.get_url, profile.addresses)), _list_origins(profile)
        self._origins = self._own_origins | self._partner_origins

    @property
    def cookie_name(self) -> str:
        """Browsers share cookies between the ports of a host, so each cluster needs its own name."""
        identity = f"{self.credentials.ca_certificate.serial_number} {self.credentials.incarnation_id}".encode()
        return (
            "gridtwin-"
            + hashlib.sha256(b"cookie name" + next(iter(self._security.node_tokens), identity)).hexdigest()[:12]
        )

    def check_origin(self, request: web.Request) -> None:
        """Refuse a request from a page that no API node of this cluster served."""
        origin = request.headers.get(hdrs.ORIGIN)
        if origin is not None and origin not in self._origins and origin.partition("://")[2] != request.host:
            raise PermissionDeniedError(f"origin={origin[:200]!r} is not an API node of this cluster")

    def list_reachable_urls(self, request: web.Request) -> list[str]:
        """Return the API nodes, or none if `request` came through a proxy or NAT."""
        url = f"{request.scheme}://{request.host.lower()}"
        is_direct = any(origin.lower() in (url, f"{url}:443") for origin in self._own_origins)
        return self.api_urls if is_direct else []

    def get_credential(self, request: web.Request) -> str:
        if authorization := request.headers.get(hdrs.AUTHORIZATION):
            scheme, _, credential = authorization.partition(" ")
            if scheme.lower() != "bearer":
                raise AuthenticationError("the Authorization header must have the form 'Bearer CREDENTIAL'")
            return credential.strip()
        for protocol in request.headers.get(hdrs.SEC_WEBSOCKET_PROTOCOL, "").split(","):
            if protocol.strip().startswith(SOCKET_CREDENTIAL_PREFIX):
                return protocol.strip().removeprefix(SOCKET_CREDENTIAL_PREFIX)
        credential = self.get_cookie_credential(request)
        # Browsers attach the cookie by themselves, and send Origin with every request that can change something.
        if credential and request.method != hdrs.METH_GET and hdrs.ORIGIN not in request.headers:
            raise PermissionDeniedError(f"a {request.method} request with a cookie needs an Origin header")
        return credential

    def get_cookie_credential(self, request: web.Request) -> str:
        """Only a session's credential counts, because no other can be ended by signing out."""
        credential = request.cookies.get(self.cookie_name, "")
        return credential if is_session_credential(credential) else ""

    def authenticate(self, request: web.Request) -> Principal:
        return self.credentials.authenticate(self.get_credential(request))

    async def add_response_headers(self, request: web.Request, response: web.StreamResponse) -> None:
        headers = response.headers
        headers[hdrs.SERVER] = "gridtwin"
        headers.setdefault(hdrs.CACHE_CONTROL, "no-store")
        headers["X-Content-Type-Options"] = "nosniff"
        headers["Referrer-Policy"] = "same-origin"
        headers["Cross-Origin-Resource-Policy"] = "same-origin"
        if request.get(CLIENT_KEY) not in (None, request.remote):
            headers[API_NODES_HEADER] = self._announcement
        headers.add(hdrs.VARY, hdrs.ORIGIN)
        if response.content_type in ("text/html", "text/javascript"):
            peers = " ".join(f"{url} ws{url.removeprefix('http')}" for url in (*self.api_urls, *self.partner_urls))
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
