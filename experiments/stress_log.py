"""Stops, wipes, corrupts and replaces real log services at random, while they append, compact and archive.

Afterwards every replica must return every acknowledged entry, and the first answer for every sampled cut.
Usage: PYTHONPATH=. python experiments/stress_log.py SEED DURATION_S
"""

import asyncio
import contextlib
import os
import random
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.log.administration import fetch_memberships, request_drain, set_drain_request
from gridtwin.log.entries import READING_KINDS
from gridtwin.model.assembly import build_system
from gridtwin.simulator.placement import create_sensors
from gridtwin.simulator.synthetic import create_synthetic_grid
from tests.compaction.support import ThreadCodec
from tests.log.harness import LogCluster, flip_byte, retry_call, wait_until

NAMES = ("a0", "b0", "c0", "s0")


async def append_forever(cluster, name, acknowledged):
    while True:
        await asyncio.sleep(0.02)
        if name in cluster.services and cluster[name] is not None:
            payload = b"opaque" + os.urandom(random.randrange(8, 3000))
            with contextlib.suppress(UnavailableError):
                await cluster[name].append(random.choice(READING_KINDS), payload, 1, 1)
                acknowledged.add(payload)


async def wait_for_members(cluster):
    """Return the three members once they have each other's entries."""
    deadline_s = time.monotonic() + 120
    while True:
        (membership,) = await fetch_memberships(cluster.metadata, cluster.config)
        statuses = {name: cluster.services[name].get_status() for name in membership.names}
        assert time.monotonic() < deadline_s, statuses
        if len(statuses) == 3 and all(
            item.state == "serving" and item.epoch == membership.epoch for item in statuses.values()
        ):
            with contextlib.suppress(UnavailableError):
                for name in membership.names:
                    await cluster[name].wait_until_complete(1)
                return membership.names
        await asyncio.sleep(0.05)


async def inject_fault(cluster, fault, name):
    if fault == "drain":
        with contextlib.suppress(InvalidInputError):
            await request_drain(cluster.metadata, cluster.config, name)
            await wait_until(lambda: cluster[name] is None)
            await set_drain_request(cluster.metadata, name, False)
        return
    stopped = NAMES if fault == "outage" else [name]
    await cluster.stop(*stopped)
    if fault == "wipe":
        cluster.wipe(name)
    elif fault == "corrupt" and (
        paths := [path for path in (cluster.directory / name).rglob("*.seg") if path.stat().st_size]
    ):
        flip_byte(random.choice(paths), 61)
    await asyncio.sleep(random.choice([0, 0.3, 1.5, 5]))
    await cluster.start(*stopped)


async def run_stress(directory, duration_s):
    grid = create_synthetic_grid(40, 1)
    codec = ThreadCodec(build_system(grid, create_sensors(grid, 500, 4, 1), 2))
    settings = {"segment_bytes": 100_000, "compact_after_s": 1, "archive_after_s": 6, "replace_after_s": 3}
    settings["archive_is_redundant"] = True
    settings["compaction"] = True
    limits = {"window_bytes": 50_000}
    acknowledged, answers, faults = set(), {}, Counter()
    async with LogCluster(directory, 1, 1, codec, limits, archive=str(directory / "archive"), **settings) as cluster:
        writers = [asyncio.create_task(append_forever(cluster, name, acknowledged)) for name in NAMES]
        end_s = time.monotonic() + duration_s
        while time.monotonic() < end_s:
            await asyncio.sleep(random.random())
            name = random.choice(await wait_for_members(cluster))
            cut = cluster[name].get_cut()
            answers[cut] = hash(tuple(await retry_call(cluster.read_payloads, name, cut)))
            fault = random.choice(["restart", "restart", "outage", "wipe", "corrupt", "drain"])
            faults[fault] += 1
            await inject_fault(cluster, fault, name)
        for writer in writers:
            writer.cancel()
        for name in await wait_for_members(cluster):
            payloads = await retry_call(cluster.read_payloads, name)
            assert acknowledged <= set(payloads)
            assert len(payloads) == len(set(payloads))
            for cut, answer in answers.items():
                assert hash(tuple(await retry_call(cluster.read_payloads, name, cut))) == answer
    print(
        f"passed: {len(acknowledged)} entries, {len(answers)} cuts, longest {max(map(len, answers))} B, {dict(faults)}"
    )


if __name__ == "__main__":
    random.seed(int(sys.argv[1]))
    with tempfile.TemporaryDirectory() as temporary_directory:
        asyncio.run(run_stress(Path(temporary_directory), float(sys.argv[2])))
