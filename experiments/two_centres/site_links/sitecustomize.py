"""Sends the connections of a node at 127.0.S.1 to other sites through the proxy at 127.1.S.1. See three_sites.py."""

import asyncio
import os
import re
import sys

if (own_host := os.environ.get("SITE_HOST")) and "gridtwin.cluster.node_process" in sys.orig_argv:
    import aiohttp
    import uvloop

    def route_host(host):
        return host if host == own_host else re.sub(r"^127\.0\.([1-9])\.1$", r"127.1.\1.1", host)

    async def create_connection(
        self, factory, host=None, port=None, *, original=uvloop.Loop.create_connection, **options
    ):
        if options.get("ssl") and host:
            options.setdefault("server_hostname", host)
        return await original(self, factory, host and route_host(host), port, **options)

    async def resolve_host(self, host, port, traces=None, original=aiohttp.TCPConnector._resolve_host):
        return [item | {"host": route_host(item["host"])} for item in await original(self, host, port, traces)]

    async def create_subprocess(*command, original=asyncio.create_subprocess_exec, **options):
        """etcd listens for its peers at 127.2.S.1, behind the proxy at its advertised address."""
        text = "\0".join(map(str, command))
        text = re.sub(r"(listen-peer-urls[=\0]https://127)\.0\.", r"\1.2.", text)
        return await original(*text.split("\0"), **options)

    uvloop.Loop.create_connection, aiohttp.TCPConnector._resolve_host = create_connection, resolve_host
    asyncio.create_subprocess_exec = create_subprocess
