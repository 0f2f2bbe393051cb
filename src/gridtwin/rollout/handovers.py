"""Carries an area's estimate and checkpoint into the next model, with those of the elements that move to the area."""

from collections.abc import Mapping
from functools import partial

import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.estimation.checkpoints import Section, list_checkpoint_keys, merge_checkpoints
from gridtwin.estimation.explanations.disputes import DISPUTE_DTYPE
from gridtwin.estimation.publication.states import FLUSH_INTERVAL_DTYPE
from gridtwin.model.catalog import get_gateway_keys, get_sensor_keys
from gridtwin.model.sensors import SensorKind
from gridtwin.model.state import State
from gridtwin.model.system import System
from gridtwin.model.tables import find_rows
from gridtwin.rollout.states import find_moved_sensors, move_states


def create_handover(
    sources: Mapping[int, tuple[State, bytes]], area: int, old: System, new: System
) -> tuple[State, bytes]:
    """Return the state and checkpoint of `area` in `new`, from those of its `list_source_areas` in `old`."""
    state = move_states({source_area: item[0] for source_area, item in sources.items()}, area, old, new)
    checkpoint = merge_checkpoints(
        (item[1] for item in sources.values()),
        partial(_convert_quantities, source_areas=list(sources), area=area, old=old, new=new),
        {
            Section.DISPUTES: partial(_convert_disputes, old=old, new=new),
            Section.FLUSH_INTERVALS: partial(_convert_flush_intervals, old=old, new=new),
        },
    )
    return state, checkpoint


def _convert_quantities(
    records: RecordArray, source_areas: list[int], area: int, old: System, new: System
) -> RecordArray:
    """A quantity has the lowest key of its sensors. Its records stay for as long as any of those sensors does."""
    if not len(records):
        return records
    new_keys, pairs = list_checkpoint_keys(new, area).quantities, []
    for source_area in source_areas:
        rows = np.arange(*old.gateway_sensor_start[old.partition.gateway_start[source_area : source_area + 2]])
        rows = rows[old.sensors.kind[rows] != SensorKind.BREAKER]
        quantities = old.sensor_target_index[rows] - old.partition.quantity_start[source_area]
        old_keys = list_checkpoint_keys(old, source_area).quantities[quantities]
        is_recorded = np.isin(old_keys, records["key"])
        new_rows, is_kept = find_moved_sensors(rows[is_recorded], area, old, new)
        quantities = new.sensor_target_index[new_rows[is_kept]] - new.partition.quantity_start[area]
        pairs.append((old_keys[is_recorded][is_kept], new_keys[quantities]))
    old_keys, new_keys = np.concatenate(pairs, axis=1)
    indices, is_found = find_rows(old_keys, records["key"])
    converted = records[is_found]
    converted["key"] = new_keys[indices[is_found]]
    return converted


def _convert_disputes(payload: bytes, old: System, new: System) -> bytes:
    old_keys, new_keys = (get_sensor_keys(system, system.gateway_sensor_start[:-1]) for system in (old, new))
    return _convert_gateways(np.frombuffer(payload, DISPUTE_DTYPE), "sensor_key", old_keys, new_keys, old, new)


def _convert_flush_intervals(payload: bytes, old: System, new: System) -> bytes:
    records = np.frombuffer(payload, FLUSH_INTERVAL_DTYPE)
    return _convert_gateways(records, "gateway_key", get_gateway_keys(old), get_gateway_keys(new), old, new)


def _convert_gateways(
    records: RecordArray, field: str, old_keys: RecordArray, new_keys: RecordArray, old: System, new: System
) -> bytes:
    """Replace `field`, which is one of `old_keys`, by the item of `new_keys` for the gateway with the same ID."""
    old_rows, is_known = find_rows(old_keys, records[field])
    new_rows, is_kept = find_rows(new.sensors.gateway_id, old.sensors.gateway_id[old_rows])
    converted = records[is_known & is_kept]
    converted[field] = new_keys[new_rows[is_known & is_kept]]
    return converted.tobytes()
