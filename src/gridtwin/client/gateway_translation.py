"""Translates a gateway's wire indices for a cluster whose sensor table is no successor of the gateway's.

That is the case after the restore of a backup that precedes a change of the gateway's sensors.
"""

from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from gridtwin.protocol.batch import READING_DTYPE, Batch
from gridtwin.protocol.gateway import SensorTable

_WIRE_INDEX_COUNT = 1 << 16


class Translation:
    """`sensors` is the gateway's table from now on: it keeps every wire index, and adds the cluster's other sensors.

    With `keeps_indices`, the application encodes wire indices itself, so only those that both tables share are sent.
    `former_ids` has the IDs that empty entries of `own` had, by wire index, as far as the gateway has seen them.
    """

    def __init__(
        self, own: SensorTable, cluster: SensorTable, keeps_indices: bool, former_ids: Mapping[int, str] | None = None
    ) -> None:
        self.cluster_table_hash = cluster.compute_hash()
        shared_count = _count_shared_indices(own, cluster, former_ids or {})
        self.is_identity = shared_count == len(own.ids)
        ids, targets = list(own.ids), {index: index for index in range(shared_count)}
        breakers, cluster_breakers = set(own.breakers), set(cluster.breakers)
        own_indices = {sensor_id: index for index, sensor_id in enumerate(own.ids)}
        for target in range(shared_count, 0 if keeps_indices else len(cluster.ids)):
            if not (sensor_id := cluster.ids[target]):
                continue
            index, is_breaker = own_indices.get(sensor_id, -1), target in cluster_breakers
            if index < shared_count or (index in breakers) != is_breaker:
                if len(ids) == _WIRE_INDEX_COUNT:
                    continue
                if index >= 0:
                    ids[index] = ""
                index = len(ids)
                ids.append(sensor_id)
                breakers |= {index} if is_breaker else set()
            targets[index] = target
        cluster_on_change = set(cluster.on_change_breakers)
        on_change = {index for index, target in targets.items() if target in cluster_on_change and ids[index]}
        on_change |= set(own.on_change_breakers) - targets.keys()
        self.sensors = cluster if self.is_identity else SensorTable(ids, sorted(breakers), sorted(on_change))
        seen_ids = {**(former_ids or {}), **{index: sensor_id for index, sensor_id in enumerate(own.ids) if sensor_id}}
        empty_indices = [index for index, sensor_id in enumerate(self.sensors.ids) if not sensor_id]
        self.former_ids = {index: seen_ids[index] for index in empty_indices if index in seen_ids}
        self.unknown_ids = [sensor_id for index, sensor_id in enumerate(ids) if sensor_id and index not in targets]
        self._targets = np.full(len(ids) + 1, -1, np.int32)
        """The last element stands for every wire index beyond the table."""
        self._targets[list(targets)] = list(targets.values())

    def split_batch(self, batch: Batch) -> tuple[Batch, Batch]:
        """Return the readings that the cluster can store, with the claim of `batch`, and the others without one."""
        readings = np.frombuffer(batch.body, READING_DTYPE)
        is_known = self._targets.take(readings["wire_index"], mode="clip") >= 0
        unknown = Batch(readings[~is_known].tobytes(), batch.base_time_us, token=batch.token)
        return replace(batch, body=readings[is_known].tobytes()), unknown

    def translate_batch(self, batch: Batch) -> Batch:
        """`batch` is the first result of `split_batch`."""
        readings = np.frombuffer(batch.body, READING_DTYPE).copy()
        readings["wire_index"] = self._targets[readings["wire_index"]]
        return replace(batch, body=readings.tobytes())


def _count_shared_indices(own: SensorTable, cluster: SensorTable, former_ids: Mapping[int, str]) -> int:
    """An empty entry matches an ID that its table has at another wire index, unless it had another ID."""
    own_ids, cluster_ids = set(own.ids), set(cluster.ids)
    different_kinds = set(own.breakers) ^ set(cluster.breakers)
    for index, (own_id, cluster_id) in enumerate(zip(own.ids, cluster.ids, strict=False)):
        may_be_former_id = not own_id and cluster_id in own_ids and former_ids.get(index, cluster_id) == cluster_id
        is_redefined = may_be_former_id or (not cluster_id and own_id in cluster_ids)
        if index in different_kinds or not (own_id == cluster_id or is_redefined):
            return index
    return min(len(own.ids), len(cluster.ids))
