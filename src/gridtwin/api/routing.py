"""Route declarations. One declaration yields the handler's validation, access rule, limits and OpenAPI entry.

A route module creates `routes = RouteTable("Topic")`, decorates its handlers with `routes.add`, and is listed in
`api.application.ROUTE_MODULES`. A handler takes a `Call`, and optionally `parameters` (a `Parameters` subclass
filled from the path and the query) and `body` (any msgspec type, read from JSON). It returns an aiohttp response
or any value that msgspec encodes as JSON, and raises a GridtwinError to refuse.
"""

from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import TYPE_CHECKING, Any, TypeVar, get_args, get_origin, get_type_hints

import msgspec
from aiohttp import web

from gridtwin.api.limits import INTERACTIVE, MAX_BODY_BYTES
from gridtwin.api.validation import describe_validation_error
from gridtwin.errors import AuthenticationError, InvalidInputError, UnavailableError
from gridtwin.runtime.credentials import PersonRole, Principal
from gridtwin.runtime.rate_limits import RateLimit

if TYPE_CHECKING:
    from gridtwin.api.services import Services

Handler = TypeVar("Handler", bound=Callable[..., Awaitable[Any]])


class Parameters(msgspec.Struct, forbid_unknown_fields=True, kw_only=True):
    """Path and query parameters. A list is comma-separated."""


@dataclass(frozen=True, slots=True)
class Call:
    request: web.Request
    services: "Services"
    optional_principal: Principal | None

    @property
    def principal(self) -> Principal:
        if self.optional_principal is None:
            raise AuthenticationError("the credential is missing")
        return self.optional_principal

    def require_valid_credential(self) -> None:
        """Call this after a wait, during which the caller's credential may have been revoked."""
        self.services.access.credentials.require_not_revoked(self.principal)

    def require_connection(self) -> None:
        """Raise if the client has closed the connection, as it does once another node has answered its request."""
        if self.request.transport is None or self.request.transport.is_closing():
            raise UnavailableError("the client has closed the connection")


def _is_list(annotation: Any) -> bool:
    return get_origin(annotation) is list or any(map(_is_list, get_args(annotation)))


@dataclass(frozen=True)
class Route:
    method: str
    path: str
    handler: Callable[..., Awaitable[Any]]
    role: PersonRole | None
    rate_limit: RateLimit
    max_body_bytes: int
    is_audited: bool
    media_types: Sequence[str]
    response_type: Any

    @cached_property
    def annotations(self) -> dict[str, Any]:
        return get_type_hints(self.handler, include_extras=True)

    @cached_property
    def _list_names(self) -> set[str]:
        fields = msgspec.structs.fields(self.annotations["parameters"])
        return {field.encode_name for field in fields if _is_list(field.type)}

    def parse_arguments(self, request: web.Request, data: bytes) -> dict[str, Any]:
        """Return the handler's keyword arguments, or raise InvalidInputError."""
        arguments = {}
        if "parameters" in self.annotations:
            arguments["parameters"] = self._parse_parameters(request)
        elif request.query and self.role is not None:
            raise InvalidInputError(f"parameter {next(iter(request.query))!r} is unknown; {self.path} takes none")
        if "body" in self.annotations:
            try:
                arguments["body"] = msgspec.json.decode(data, type=self.annotations["body"])
            except (msgspec.DecodeError, RecursionError, UnicodeDecodeError) as error:
                path, problem = describe_validation_error(error)
                raise InvalidInputError(f"{path or 'the request body'} is invalid: {problem}") from error
        return arguments

    def _parse_parameters(self, request: web.Request) -> Any:
        values: dict[str, str | list[str]] = {}
        for name, text in (*request.match_info.items(), *request.query.items()):
            if name in values:
                raise InvalidInputError(f"parameter {name!r} is given more than once")
            values[name] = text.split(",") if name in self._list_names else text
        try:
            return msgspec.convert(values, self.annotations["parameters"], strict=False)
        except (msgspec.ValidationError, UnicodeEncodeError) as error:
            path, problem = describe_validation_error(error)
            name = path.split("[")[0]
            subject = f"{name}={str(values[name])[:80]}" if name in values else "a parameter"
            raise InvalidInputError(f"{subject} is invalid: {problem.removesuffix(' or null')}") from error


class RouteTable:
    def __init__(self, topic: str) -> None:
        self.topic = topic
        self.routes: list[Route] = []

    def add(
        self,
        method: str,
        path: str,
        *,
        role: PersonRole | None = "viewer",
        rate_limit: RateLimit = INTERACTIVE,
        max_body_bytes: int = MAX_BODY_BYTES,
        is_audited: bool = False,
        media_types: Sequence[str] = ("application/json",),
        response_type: Any = None,
    ) -> Callable[[Handler], Handler]:
        """Declare a route. Its docstring is the OpenAPI description.

        A `role` of None needs no credential. `response_type` documents the JSON of a handler that returns an aiohttp
        response; otherwise the return annotation does.
        """

        def add_route(handler: Handler) -> Handler:
            self.routes.append(
                Route(method, path, handler, role, rate_limit, max_body_bytes, is_audited, media_types, response_type)
            )
            return handler

        return add_route
