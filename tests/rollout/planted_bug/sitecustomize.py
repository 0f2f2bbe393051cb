"""Makes the API nodes of a cluster, whose PYTHONPATH contains this directory, read every version with today's model."""

import sys

if "gridtwin.cluster.node_process" in sys.orig_argv and sys.orig_argv[-1].startswith("api"):
    from gridtwin.versions.reader import VersionReader

    load_model = VersionReader.load_model

    async def load_newest_model(reader, manifest, time_us=None):
        return await load_model(reader, reader.newest_manifest or manifest)

    VersionReader.load_model = load_newest_model
