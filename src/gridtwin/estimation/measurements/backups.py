"""Attributes each quantity and breaker that several gateways report to one that is still reporting."""

import numpy as np

from gridtwin.arrays import IndexArray, Int64Array, RecordArray
from gridtwin.estimation.network.layout import Tables
from gridtwin.estimation.parameters import LATE_GATEWAY_AGE_US
from gridtwin.model.sensors import IS_DISCRETE, SensorKind
from gridtwin.model.system import System


def _list_shared_targets(targets: IndexArray, gateways: IndexArray) -> Int64Array:
    """Return the distinct pairs (target, gateway), sorted, of the targets that have several gateways."""
    stride = int(gateways.max(initial=0)) + 1
    pairs = np.column_stack(np.divmod(np.unique(targets.astype(np.int64) * stride + gateways), stride))
    return np.asarray(pairs[np.bincount(pairs[:, 0])[pairs[:, 0]] > 1])


def _choose_gateways(pairs: Int64Array, present: IndexArray, gateway_age_us: IndexArray) -> Int64Array:
    """Return the pairs whose gateway is their target's newest, and well ahead of its `present` one."""
    ages_us = gateway_age_us[pairs[:, 1]]
    is_ahead = ages_us < gateway_age_us[present] - LATE_GATEWAY_AGE_US
    ahead = pairs[is_ahead][np.argsort(ages_us[is_ahead], kind="stable")]
    return np.asarray(ahead[np.unique(ahead[:, 0], return_index=True)[1]] if len(ahead) else ahead)


class BackupGateways:
    def __init__(self, system: System, area: int, tables: Tables, quantity_map: RecordArray) -> None:
        self._tables, self._quantity_map, self._initial = tables, quantity_map, quantity_map["gateway"].copy()
        partition = system.partition
        sensors = slice(*system.gateway_sensor_start[partition.gateway_start[area : area + 2]])
        kind, targets = system.sensors.kind[sensors], system.sensor_target_index[sensors]
        gateways = system.sensors.gateway_index[sensors] - partition.gateway_start[area]
        is_analog, is_breaker = ~IS_DISCRETE[kind], kind == SensorKind.BREAKER
        quantities = targets[is_analog] - partition.quantity_start[area]
        self._quantities = _list_shared_targets(quantities, gateways[is_analog])
        ends = np.flatnonzero(tables.ends["breaker"] >= 0).astype(np.int32)
        ends = ends[np.argsort(tables.ends["breaker"][ends])][targets[is_breaker] - partition.breaker_start[area]]
        self._ends = _list_shared_targets(ends, gateways[is_breaker])

    def reset(self) -> None:
        """The caller restores the tables."""
        self._quantity_map["gateway"] = self._initial

    def select_gateways(self, gateway_age_us: IndexArray) -> None:
        tables, quantity_map = self._tables, self._quantity_map
        if len(self._ends):
            pairs = _choose_gateways(self._ends, tables.ends["gateway"][self._ends[:, 0]], gateway_age_us)
            tables.ends["gateway"][pairs[:, 0]] = pairs[:, 1]
        if len(self._quantities):
            pairs = _choose_gateways(self._quantities, quantity_map["gateway"][self._quantities[:, 0]], gateway_age_us)
            if len(pairs):
                quantity_map["gateway"][pairs[:, 0]] = pairs[:, 1]
                rows = quantity_map["row"]
                tables.history["gateway"][rows] = quantity_map["gateway"]
                tables.buses["gateway"][tables.history["bus"][rows]] = quantity_map["gateway"]
