"""A replica's directory in format version 1, which every later version must open. Never regenerate it.

It has open, sealed and compacted segments, a blob, and cuts with and without a checkpoint.
"""

import asyncio
import hashlib
import json
import tarfile
from pathlib import Path

from gridtwin.compaction.codec import ParquetCodec
from gridtwin.log.blobs import BlobRef
from gridtwin.log.catalog import MAX_TIME_US
from tests.compaction.support import decode_batches
from tests.log.harness import TIMEOUT_S, LogCluster, retry_call


def summarize_cut(replica, cut):
    entries = replica.scan_entries(0, MAX_TIME_US, cut)
    rows = sorted((entry.stream_id, entry.index, sorted(decode_batches(entry.payload).items())) for entry in entries)
    return [len(rows), hashlib.sha256(repr(rows).encode()).hexdigest()]


async def test_a_version_1_directory_opens_and_is_copied_to_empty_peers(tmp_path):
    with tarfile.open(Path(__file__).with_name("replica-v1.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    expected = json.loads((tmp_path / "expected.json").read_text())
    cluster = LogCluster(tmp_path, codec=ParquetCodec())
    # Empty disks join a single member only if the metadata store is that of a used cluster.
    await cluster.publish_cut(bytes.fromhex(next(iter(expected["cuts"]))))
    async with cluster:
        for name in ("b0", "a0"):
            for cut_text, summary in expected["cuts"].items():
                cut = bytes.fromhex(cut_text)
                await cluster[name].wait_for_stored_cut(cut, TIMEOUT_S)
                assert await asyncio.to_thread(summarize_cut, cluster[name], cut) == summary
        assert await retry_call(cluster.blobs.get, BlobRef(*expected["blob"])) == b"a stored result"
