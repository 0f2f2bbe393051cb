"""Carries an area's estimate and checkpoint into the next model, with those of the elements that move to the area."""

from collections.abc import Mapping
from functools import partial

import numpy as np

from gridtwin.arrays import BoolArray, IndexArray, RecordArray
from gridtwin.estimation.checkpoints import Section, list_checkpoint_keys, merge_checkpoints
from gridtwin.estimation.explanations.disputes import DISPUTE_DTYPE, list_dispute_keys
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
    records = np.frombuffer(payload, DISPUTE_DTYPE)
    old_keys = get_sensor_keys(old, np.arange(len(old.sensors)))
    rows = np.flatnonzero(np.isin(old_keys, records["sensor_key"]))
    gateways, is_kept = _find_gateways(records["sensor_key"], old_keys[rows], old.sensors.gateway_index[rows], old, new)
    converted = records[is_kept]
    converted["sensor_key"] = list_dispute_keys(new, gateways.tolist())
    return converted.tobytes()


def _convert_flush_intervals(payload: bytes, old: System, new: System) -> bytes:
    records, old_keys = np.frombuffer(payload, FLUSH_INTERVAL_DTYPE), get_gateway_keys(old)
    gateways, is_kept = _find_gateways(records["gateway_key"], old_keys, np.arange(len(old_keys)), old, new)
    converted = records[is_kept]
    converted["gateway_key"] = get_gateway_keys(new)[gateways]
    return converted.tobytes()


def _find_gateways(
    keys: RecordArray, old_keys: RecordArray, old_gateways: RecordArray, old: System, new: System
) -> tuple[IndexArray, BoolArray]:
    """Return the rows in `new` of the gateways of `keys` that remain, and which keys those are.

    Each of `old_keys` stands for the same item of `old_gateways`.
    """
    rows, is_kept = find_rows(old_keys, keys)
    gateways, is_found = find_rows(new.sensors.gateway_id, old.sensors.gateway_id[old_gateways[rows[is_kept]]])
    is_kept[is_kept] = is_found
    return gateways[is_found], is_kept
