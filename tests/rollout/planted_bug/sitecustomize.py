"""Makes the API nodes of a cluster whose PYTHONPATH contains this directory take a sensor's position for its key."""

import sys

if "gridtwin.cluster.node_process" in sys.orig_argv and sys.orig_argv[-1].startswith("api"):
    from gridtwin.model.catalog import PointCatalog

    find_keys = PointCatalog.find_retired_keys
    PointCatalog.find_retired_keys = lambda catalog, sensor_id: catalog.point_index[
        find_keys(catalog, sensor_id)
    ].tolist()
