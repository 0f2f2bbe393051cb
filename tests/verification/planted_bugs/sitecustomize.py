"""Plants one bug per promise in the nodes of a cluster whose PYTHONPATH contains this directory.

Python imports this module at start-up, so the server code needs no hook. It does nothing in other processes.
"""

import asyncio
import copy
import itertools
import os
import re
import sys


def replace_function(owner, name):
    """Decorate a function that takes the original as its first argument."""

    def decorate(replacement):
        original = getattr(owner, name)
        setattr(owner, name, lambda *arguments, **options: replacement(original, *arguments, **options))

    return decorate


def plant_log_bugs():
    from gridtwin.ingest.connection import GatewayConnection
    from gridtwin.log.entries import StreamKind
    from gridtwin.log.replica import Replica

    call_numbers = itertools.count()

    @replace_function(Replica, "append")
    def acknowledge_without_storing(append, replica, kind, *arguments, **options):  # P1
        if kind != StreamKind.LIVE or next(call_numbers) % 20:
            return append(replica, kind, *arguments, **options)
        future = asyncio.get_running_loop().create_future()
        future.set_result(None)
        return future

    @replace_function(GatewayConnection, "_handle_greeting")
    def drop_silently(handle_greeting, connection, data):  # P3
        remainder = handle_greeting(connection, data)
        if connection.gateway_index == 0:
            connection._add_batch = None
        return remainder


def plant_worker_bugs():
    from gridtwin.estimation.estimator import Estimator
    from gridtwin.model.state import Label

    call_numbers = itertools.count()

    @replace_function(Estimator, "estimate")
    async def corrupt_states(estimate, *arguments, **options):
        states = copy.deepcopy(await estimate(*arguments, **options))
        delay_us = next(call_numbers) % 3 * 60_000_000
        for area, state in states.items():
            state.buses["label"][state.buses["label"] == Label.INFERRED] = Label.OBSERVED  # P5
            state.breakers["last_report_time_us"][state.breakers["last_report_time_us"] > 0] -= delay_us  # P9
            state.branches["value"][:, 2] += area % 2  # P11
        return states


def plant_api_bugs():
    from gridtwin.api.renderer import Renderer
    from gridtwin.api.routes import state
    from gridtwin.telemetry.queries import TelemetryQueries

    statuses = []

    @replace_function(TelemetryQueries, "read_readings")
    async def return_every_copy(read_readings, *arguments, **options):  # P2
        page = await read_readings(*arguments, **options)
        return page._replace(readings=page.readings.repeat(2))

    @replace_function(Renderer, "render")
    async def omit_labels(render, *arguments, **options):  # P4
        chunks = await render(*arguments, **options)
        return [re.sub(rb'("energized":\{[^}]*)"label"', rb'\1"note"', b"".join(chunks))]

    @replace_function(state, "_create_status")
    def serve_cached_status(create_status, *arguments):  # P6, and P7 once the cached status is 5 s old
        statuses.append(create_status(*arguments))
        return statuses[-1] if len(statuses) % 2 else next((item for item in statuses if not item.stale), statuses[0])


def plant_history_bugs():
    import msgspec

    from gridtwin.versions.reader import VersionReader

    @replace_function(VersionReader, "get_manifest")
    async def read_latest_cuts(get_manifest, reader, version):  # P8
        return msgspec.structs.replace(await get_manifest(reader, version), parts=(await reader.get_head()).parts)


def plant_whatif_bugs():
    from gridtwin.versions.reader import VersionReader

    @replace_function(VersionReader, "read_areas")
    async def read_latest_areas(read_areas, reader, manifest, areas):  # P10
        while (head := await reader.get_head()).version == manifest.version:
            await asyncio.sleep(0.05)
        first_area, *other_areas = areas
        return [*await read_areas(reader, manifest, [first_area]), *await read_areas(reader, head, other_areas)]


if "gridtwin.cluster.node_process" in sys.orig_argv:
    # At background priority on a saturated machine, history and what-if requests time out and reveal no bug.
    os.nice = lambda increment: 0
    globals().get(f"plant_{sys.orig_argv[-1].partition('-')[0]}_bugs", lambda: None)()
