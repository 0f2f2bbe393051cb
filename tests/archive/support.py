"""Segments of readings and blobs on a LogCluster."""

import glob
from pathlib import Path
from typing import NamedTuple

from gridtwin.runtime.config import NodeConfig
from tests.log.harness import retry_call, wait_until

NAMES = ("a0", "b0", "c0")


class Written(NamedTuple):
    payloads: list
    """Payload i has the event time i + 1."""
    blobs: dict


async def append_segments(cluster, segment_count=3, names=NAMES):
    written = Written([], {})
    for _ in range(segment_count):
        for _ in range(4):
            written.payloads.append(b"reading %04d" % len(written.payloads))
            await cluster.append(names[0], written.payloads[-1], len(written.payloads))
            data = b"blob %d" % len(written.blobs)
            written.blobs[await retry_call(cluster.blobs.put, data)] = data
        await cluster.wait_until_replicated(*names)
        await cluster.seal(*names)
    return written


def list_local_files(cluster, name):
    # Unlike Path.glob, this tolerates a directory that the archiver removes meanwhile.
    return list(map(Path, glob.glob(f"{cluster.get_shard_directory(name)}/sealed/[lrb]*/*/*")))


async def archive_all(cluster, names=NAMES):
    await wait_until(lambda: not any(list_local_files(cluster, name) for name in names))


async def check_payloads(cluster, written, names=NAMES):
    await cluster.wait_until_replicated(*names)
    for name in names:
        assert await retry_call(cluster.read_payloads, name) == written.payloads
        for ref, data in written.blobs.items():
            assert cluster[name].store.read_entry(ref.stream_id, ref.index).payload == data


def create_client_context(cluster):
    return cluster._create_context(NodeConfig("command", "worker", 0))
