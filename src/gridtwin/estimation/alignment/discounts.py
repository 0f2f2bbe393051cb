"""Widens the older readings of the parts that the sensitivities omit: those just cut off, restored or joined."""

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray, Int64Array, RecordArray
from gridtwin.estimation.alignment import parameters
from gridtwin.estimation.alignment.events import Operation
from gridtwin.estimation.alignment.sensitivities import Surroundings
from gridtwin.estimation.explanations.evidence import Evidence
from gridtwin.estimation.explanations.region import Region
from gridtwin.estimation.measurements.readings import MIN_VOLTAGE_PU, SIGNIFICANT_SIGMAS
from gridtwin.estimation.network.layout import CLOSED
from gridtwin.estimation.parameters import TRIP_VOLTAGE_CHANGE
from gridtwin.model.frame import NO_AGE_US
from gridtwin.model.state import SettingKind


def _compute_shared_factor(is_older: BoolArray) -> float:
    """All readings from before a change share the error of its size, so their number must not hide it."""
    return max(np.count_nonzero(is_older) / parameters.SHARED_ERROR_SIGMAS**2, 1.0)


def _find_older_readings(readings: RecordArray, age_us: int) -> BoolArray:
    is_older = readings["confirmed_age_us"] > age_us - parameters.CLOCK_TOLERANCE_US
    return np.asarray(is_older & np.isfinite(readings["variance"]))


def _find_supply_loss_age(region: Region, evidence: Evidence, is_live: BoolArray) -> int:
    """Return the age of the latest opening or stop of a generator that may have de-energized an omitted part."""
    ends, changes, paired = evidence.ends, evidence.setting_changes, np.arange(2 * region.branch_count)
    is_cutting = ~is_live[region.layout.end_bus]
    is_cutting[paired] |= is_cutting[paired ^ 1]
    age_us = ends["change_age_us"][is_cutting & (ends["report"] != CLOSED)].min(initial=NO_AGE_US)
    changes = changes[changes["kind"] == SettingKind.GENERATOR_STATUS]
    return int(changes["end_age_us"][~is_live[changes["index"]]].min(initial=age_us))


def compute_discounts(
    region: Region,
    network: Surroundings,
    evidence: Evidence,
    is_live: BoolArray,
    parts: Int64Array,
    operations: list[tuple[int, Operation]],
) -> FloatArray:
    """Return the variance to add to each reading. `is_live` and `parts` are by node; `operations` have their ages."""
    readings, is_omitted = evidence.readings, ~is_live[region.element_bus, None]
    variances = np.zeros(readings.shape)
    if not is_omitted.any():
        return variances
    is_voltage = (np.arange(len(readings)) < region.bus_count)[:, None]
    is_dead = is_voltage & (readings["value"] < MIN_VOLTAGE_PU) & np.isfinite(readings["variance"])

    def add_change(age_us: int, is_affected: BoolArray, power: float) -> None:
        is_older = _find_older_readings(readings, age_us) & is_affected & ~is_dead
        factor = _compute_shared_factor(is_older & ~is_voltage)
        variances[:] += is_older * np.where(is_voltage, TRIP_VOLTAGE_CHANGE**2, factor * power**2)

    for change in evidence.setting_changes:
        is_tap = change["kind"] == SettingKind.TAP_POSITION
        # The effects of an injection in an omitted part are unknown everywhere.
        is_hidden = not is_tap and not is_live[change["index"]] and not is_dead[change["index"], 1]
        power = 0.0 if is_tap else abs(change["change"]) + change["sigmas"].max()
        add_change(change["end_age_us"], is_omitted | is_hidden, power)
    for age_us, operation in operations:
        is_adjacent = np.isin(parts[region.element_bus], parts[network.end_node[list(operation.branches)]])
        add_change(age_us, is_omitted & is_adjacent[:, None], operation.sizes.max())

    # A part that has lost its supply may have lost its voltage and all its powers since their readings.
    is_older = is_omitted & (readings["confirmed_age_us"] > _find_supply_loss_age(region, evidence, is_live))
    is_older &= readings["value"] ** 2 > SIGNIFICANT_SIGMAS**2 * readings["variance"]
    variances[is_older] += _compute_shared_factor(is_older) * readings["value"][is_older] ** 2
    return variances
