"""The error of one replica does not keep a witness from learning the newest version."""

import contextlib

from gridtwin.log.blobs import BlobRef, PutBlob
from gridtwin.log.head.witness import RESTORED_VERSION_NAME, VersionWitness, WitnessSources
from gridtwin.runtime.rpc import RpcPool
from tests.log.harness import SECURITY, LogCluster, retry_call


async def test_a_replica_with_an_unreadable_file_counts_as_absent(tmp_path):
    async with LogCluster(tmp_path) as cluster:
        await retry_call(cluster.client.call, 0, PutBlob(b"manifest", tag=7), BlobRef, 5.0)
        (tmp_path / "c0" / RESTORED_VERSION_NAME).mkdir()
        with contextlib.closing(RpcPool(SECURITY)) as peers:
            witness = VersionWitness(WitnessSources(cluster.config, peers, cluster.metadata))
            await witness.collect_write_count()
            await retry_call(witness.require_informed)
        assert witness.version == 7
