"""Translates a gateway's wire indices for a cluster whose sensor table is no successor of the gateway's.

That is the case after the restore of a backup that precedes a change of the gateway's sensors, and while one
centre of a pair lacks such a change.
"""

import numpy as np
from msgspec.structs import replace

from gridtwin.protocol.batch import READING_DTYPE, Batch
from gridtwin.protocol.gateway import SensorTable, hash_definitions

_WIRE_INDEX_COUNT = 1 << 16


class Translation:
    """`sensors` is the gateway's table from now on: it keeps every wire index, and adds the cluster's other sensors.

    With `keeps_indices`, the application encodes wire indices itself, so only those that both tables share are sent.
    """

    def __init__(self, own: SensorTable, cluster: SensorTable, keeps_indices: bool) -> None:
        self.cluster = cluster
        self.cluster_hashes = cluster.compute_hash(), hash_definitions(cluster.definitions)
        targets = _match_entries(own, cluster)
        if keeps_indices:
            targets = {index: target for index, target in targets.items() if index == target}
        self.is_identity = all(targets.get(index) == index for index in range(len(own.ids)))
        ids, breakers, definitions = list(own.ids), set(own.breakers), own.definitions or [""] * len(own.ids)
        definitions, cluster_breakers = list(definitions), set(cluster.breakers)
        indices = {target: index for index, target in targets.items()}
        own_indices = {sensor_id: index for index, sensor_id in enumerate(own.ids) if sensor_id}
        for target, sensor_id in enumerate(cluster.ids):
            index, used_index = indices.get(target), own_indices.get(sensor_id)
            if index is None:
                # Without a definition, the gateway's sensor of that ID may be this one or its successor.
                is_ambiguous = used_index is not None and not (definitions[used_index] and cluster.definitions)
                if keeps_indices or not sensor_id or is_ambiguous or len(ids) == _WIRE_INDEX_COUNT:
                    continue
                index = len(ids)
                targets[index] = target
                ids.append("")
                definitions.append("")
                breakers |= {index} if target in cluster_breakers else set()
            if cluster.definitions:
                definitions[index] = cluster.definitions[target]
            # An ID keeps its meaning only if the gateway has seen that replace the cluster's, and the cluster has not.
            if sensor_id and (used_index is None or used_index in targets or index >= len(own.ids)):
                ids[index if used_index is None else used_index] = ""
                ids[index] = sensor_id
        cluster_on_change = set(cluster.on_change_breakers)
        on_change = {index for index, target in targets.items() if target in cluster_on_change and ids[index]}
        on_change |= set(own.on_change_breakers) - targets.keys()
        self.sensors = SensorTable(ids, sorted(breakers), sorted(on_change), definitions)
        if self.is_identity:
            self.sensors = cluster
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


def _match_entries(own: SensorTable, cluster: SensorTable) -> dict[int, int]:
    """Return the cluster's wire index for each of the gateway's that has one."""
    by_definition = {definition: target for target, definition in enumerate(cluster.definitions)}
    targets = {index: by_definition[item] for index, item in enumerate(own.definitions) if item in by_definition}
    definitions = own.definitions if own.definitions and cluster.definitions else [""] * len(own.ids)
    undefined = [index for index, definition in enumerate(definitions) if not definition]
    if not undefined:
        return targets
    # A table of release 0.4.0 has only IDs. They identify a sensor unless a redefinition has emptied an entry.
    is_extended = len(own.ids) <= len(cluster.ids) and all(
        own_id == cluster_id or (not own_id and cluster_id in own.ids) or (not cluster_id and own_id in cluster.ids)
        for own_id, cluster_id in zip(own.ids, cluster.ids, strict=False)
    )
    by_id = {sensor_id: target for target, sensor_id in enumerate(cluster.ids) if sensor_id}
    is_redefined = "" in own.ids or "" in cluster.ids
    own_breakers, cluster_breakers, used_targets = set(own.breakers), set(cluster.breakers), set(targets.values())
    for index in undefined:
        target = index if is_extended else by_id.get(own.ids[index])
        is_free = target not in used_targets and (target == index or not is_redefined)
        if target is not None and is_free and (index in own_breakers) == (target in cluster_breakers):
            targets[index] = target
    return targets
