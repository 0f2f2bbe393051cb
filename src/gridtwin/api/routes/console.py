"""The console's static files, which need no credential."""

import asyncio
import functools
import gzip
import hashlib
from pathlib import Path
from typing import NamedTuple

from aiohttp import hdrs, web

from gridtwin.api.limits import PUBLIC
from gridtwin.api.routing import Call, Parameters, RouteTable
from gridtwin.errors import NotFoundError

STATIC_DIRECTORY = Path(__file__).parent.parent / "static"
MEDIA_TYPES = {
    ".html": "text/html",
    ".js": "text/javascript",
    ".css": "text/css",
    ".svg": "image/svg+xml",
    ".txt": "text/plain",
}

routes = RouteTable("Console")


class StaticFile(NamedTuple):
    media_type: str
    entity_tag: str
    content: bytes
    compressed_content: bytes


class FileParameters(Parameters, forbid_unknown_fields=False):
    name: str


@functools.cache
def load_static_files() -> dict[str, StaticFile]:
    """Read every file once, so that no request names a path."""
    files = {}
    for path in STATIC_DIRECTORY.iterdir():
        if path.suffix in MEDIA_TYPES:
            content = path.read_bytes()
            entity_tag = f'W/"{hashlib.sha256(content).hexdigest()[:20]}"'
            files[path.name] = StaticFile(MEDIA_TYPES[path.suffix], entity_tag, content, gzip.compress(content, 6))
    return files


async def _serve_file(request: web.Request, name: str) -> web.Response:
    file = (await asyncio.to_thread(load_static_files)).get(name)
    if file is None:
        raise NotFoundError(f"static file name={name[:80]!r} does not exist")
    headers: dict[str, str] = {hdrs.ETAG: file.entity_tag, hdrs.CACHE_CONTROL: "no-cache", hdrs.VARY: "Accept-Encoding"}
    if request.headers.get(hdrs.IF_NONE_MATCH) == file.entity_tag:
        return web.Response(status=304, headers=headers)
    body = file.content
    if "gzip" in request.headers.get(hdrs.ACCEPT_ENCODING, ""):
        body, headers[hdrs.CONTENT_ENCODING] = file.compressed_content, "gzip"
    return web.Response(body=body, headers=headers, content_type=file.media_type, charset="utf-8")


@routes.add("GET", "/", role=None, rate_limit=PUBLIC, media_types=("text/html",))
async def get_console(call: Call) -> web.StreamResponse:
    """Return the console. `/#token=CREDENTIAL` signs in."""
    return await _serve_file(call.request, "index.html")


@routes.add("GET", "/static/{name}", role=None, rate_limit=PUBLIC, media_types=tuple(MEDIA_TYPES.values()))
async def get_static_file(call: Call, parameters: FileParameters) -> web.StreamResponse:
    """Return one of the console's files."""
    return await _serve_file(call.request, parameters.name)
