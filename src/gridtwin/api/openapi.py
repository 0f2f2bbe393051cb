"""The OpenAPI 3.1 document, generated from the route declarations."""

import inspect
from collections.abc import Sequence
from typing import Any

import msgspec
from aiohttp import web

from gridtwin.api.routing import Route, RouteTable
from gridtwin.protocol.operator import ErrorResponse

_ERROR_DESCRIPTIONS = {
    "400": "Invalid input.",
    "401": "The credential is missing, invalid or revoked.",
    "403": "The role is too low, or the request is cross-origin.",
    "404": "The version or element does not exist.",
    "429": "The rate limit is exceeded; retry after `retry_after_s`.",
    "503": "This node cannot answer now; retry after `retry_after_s`, or on another node.",
}


class _Schemas:
    def __init__(self) -> None:
        self.components: dict[str, Any] = {}

    def add(self, annotation: Any) -> dict[str, Any]:
        (schema,), components = msgspec.json.schema_components([annotation], ref_template="#/components/schemas/{name}")
        self.components.update(components)
        return schema


def _describe_parameters(route: Route, schemas: _Schemas) -> list[dict[str, Any]]:
    parameters = []
    for field in msgspec.structs.fields(route.annotations["parameters"]):
        schema = schemas.add(field.type)
        description = schema.pop("description", "")
        if field.default not in (msgspec.NODEFAULT, None):
            schema["default"] = field.default
        parameters.append(
            {
                "name": field.encode_name,
                "in": "path" if f"{{{field.encode_name}}}" in route.path else "query",
                "required": field.required,
                "description": description,
                "explode": False,
                "schema": schema,
            }
        )
    return parameters


def _describe_operation(route: Route, topic: str, schemas: _Schemas) -> dict[str, Any]:
    summary, _, details = (inspect.getdoc(route.handler) or "").partition("\n\n")
    response_type = route.response_type or route.annotations.get("return", Any)
    if isinstance(response_type, type) and issubclass(response_type, web.StreamResponse):
        response_type = Any
    content = {
        media_type: {"schema": schemas.add(response_type) if media_type == "application/json" else {}}
        for media_type in route.media_types
    }
    operation: dict[str, Any] = {
        "operationId": route.handler.__name__,
        "tags": [topic],
        "summary": summary,
        "description": details,
        "security": [] if route.role is None else [{"bearer": []}],
        "x-role": route.role,
        "x-audited": route.is_audited,
        "x-rate-limit": msgspec.to_builtins(route.rate_limit),
        "responses": {
            "200": {"description": "Success.", "content": content},
            **{status: {"$ref": f"#/components/responses/{status}"} for status in _ERROR_DESCRIPTIONS},
        },
    }
    if "parameters" in route.annotations:
        operation["parameters"] = _describe_parameters(route, schemas)
    if "body" in route.annotations:
        body_content = {"application/json": {"schema": schemas.add(route.annotations["body"])}}
        operation["requestBody"] = {"required": True, "content": body_content}
        operation["x-max-body-bytes"] = route.max_body_bytes
    return operation


def create_openapi_document(tables: Sequence[RouteTable]) -> dict[str, Any]:
    schemas = _Schemas()
    paths: dict[str, dict[str, Any]] = {}
    for table in tables:
        for route in table.routes:
            paths.setdefault(route.path, {})[route.method.lower()] = _describe_operation(route, table.topic, schemas)
    error_content = {"application/json": {"schema": schemas.add(ErrorResponse)}}
    return {
        "openapi": "3.1.0",
        "info": {
            "title": "gridtwin",
            "version": "1",
            "description": "Labelled, versioned state estimates of a power grid.",
        },
        "paths": paths,
        "components": {
            "schemas": schemas.components,
            "responses": {
                status: {"description": description, "content": error_content}
                for status, description in _ERROR_DESCRIPTIONS.items()
            },
            "securitySchemes": {"bearer": {"type": "http", "scheme": "bearer"}},
        },
    }
