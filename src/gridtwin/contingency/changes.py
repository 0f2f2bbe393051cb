"""Names the devices at which a later version differs from the one that a study ran on."""

from typing import NamedTuple

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, RecordArray
from gridtwin.contingency.case import get_simulated_ends
from gridtwin.model.catalog import list_element_keys
from gridtwin.model.generation import OUTPUT_SIGMAS
from gridtwin.model.grid import UNLIMITED_MW
from gridtwin.model.settings import SETTING_ELEMENT_TYPES
from gridtwin.model.state import Label, SettingKind, State
from gridtwin.model.system import System
from gridtwin.model.tables import find_rows
from gridtwin.model.validation import get_element_ids

MIN_OUTPUT_CHANGE_MW = 5.0
MIN_OUTPUT_CHANGE_FRACTION = 0.25
"""Of the larger injection. A unit without a status sensor shows its trip or start only as such a change.
An external grid only follows the other injections."""
_SETTING_NAMES = {
    SettingKind.TAP_POSITION: "the tap of branch",
    SettingKind.TAP_RATIO: "the tap of branch",
    SettingKind.PHASE_SHIFT_DEG: "the tap of branch",
    SettingKind.SHUNT_STEP: "shunt",
    SettingKind.SHUNT_MVAR: "the shunt at bus",
    SettingKind.GENERATOR_STATUS: "generator",
}


class DeviceStates(NamedTuple):
    """What a worker remembers of a version."""

    end_bits: ByteArray
    """`get_simulated_ends`, packed."""
    settings: RecordArray
    unit_injections: RecordArray
    """The cell of the active injection at each generator's bus."""

    @classmethod
    def from_state(cls, system: System, state: State) -> "DeviceStates":
        settings = state.settings[np.isin(state.settings["kind"], list(_SETTING_NAMES))]
        injections = state.buses[system.grid.generators.bus_index, 2]
        return cls(np.packbits(get_simulated_ends(system, state), axis=-1), settings, injections)

    def unpack_ends(self, system: System) -> BoolArray:
        return np.unpackbits(self.end_bits, axis=-1, count=len(system.grid.branches)).view(np.bool_)


def list_changed_devices(old: System, before: DeviceStates, new: System, after: DeviceStates) -> list[str]:
    """A device that was known and no longer is counts as changed. Across a model change, only breakers are compared."""
    names = _list_breakers(old, before, new, after)
    if old.content_hash == new.content_hash:
        names += _list_settings(old, before.settings, after.settings)
        old_mw, new_mw = before.unit_injections["value"], after.unit_injections["value"]
        tolerance_mw = np.maximum(
            MIN_OUTPUT_CHANGE_MW, MIN_OUTPUT_CHANGE_FRACTION * np.maximum(abs(old_mw), abs(new_mw))
        )
        tolerance_mw += OUTPUT_SIGMAS * np.hypot(before.unit_injections["sigma"], after.unit_injections["sigma"])
        is_changed = (abs(new_mw - old_mw) > tolerance_mw) & (old.grid.generators.max_p_mw < UNLIMITED_MW)
        names += [f"generator {item}" for item in old.grid.generators.id[is_changed].tolist()]
    return list(dict.fromkeys(names))


def _list_breakers(old: System, before: DeviceStates, new: System, after: DeviceStates) -> list[str]:
    (was_closed, was_assumed, _), ends = before.unpack_ends(old), after.unpack_ends(new)
    is_kept: BoolArray | bool = True
    if old.content_hash != new.content_hash:
        rows, is_kept = find_rows(list_element_keys(new, "branch"), list_element_keys(old, "branch"))
        ends = ends[:, :, rows]
    is_closed, is_assumed, is_isolating = ends
    is_switched = np.where(is_assumed, ~was_assumed, was_closed != is_closed) & is_kept
    breakers = old.breakers.side, old.breakers.branch_index
    names = [name.decode() for name in old.sensors.id[old.breakers.sensor_index[is_switched[breakers]]]]
    is_switched[breakers] = False
    # A de-energized bus does not show which end is open, so the branch is named instead of a breaker.
    is_switched |= is_isolating & was_closed.all(axis=0) & is_kept
    return names + [f"branch {branch_id}" for branch_id in old.grid.branches.id[is_switched.any(axis=0)]]


def _list_settings(system: System, before: RecordArray, after: RecordArray) -> list[str]:
    """A setting without a sensor has a row only while it differs from the model's."""
    old_keys, new_keys = (item["kind"].astype(np.int64) << 32 | item["element_index"] for item in (before, after))
    rows, has_row = find_rows(new_keys, old_keys)
    old, new = before[has_row], after[rows[has_row]]
    old_values, new_values = (
        np.where(np.isnan(item["value"]), item["reported_value"], item["value"]) for item in (old, new)
    )
    tolerance = OUTPUT_SIGMAS * np.nan_to_num(np.hypot(old["sigma"], new["sigma"]))
    is_changed = (abs(new_values - old_values) > tolerance) | (np.isnan(old_values) & ~np.isnan(new_values))
    is_changed |= (old["label"] != Label.UNKNOWN) & (new["label"] == Label.UNKNOWN)
    changed = np.concatenate([old[is_changed], before[~has_row], after[~np.isin(new_keys, old_keys)]])
    ids = get_element_ids(system.grid, SETTING_ELEMENT_TYPES[changed["kind"]], changed["element_index"])
    return [f"{_SETTING_NAMES[kind]} {item}" for kind, item in zip(changed["kind"].tolist(), ids.tolist(), strict=True)]
