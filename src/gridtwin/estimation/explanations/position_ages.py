"""The age of the readings from which a search has concluded the positions of its branches."""

import numpy as np

from gridtwin.arrays import IndexArray, Int64Array, RecordArray


def compute_position_ages_us(readings: RecordArray, bus_count: int, end_bus: IndexArray) -> Int64Array:
    """Return, for each pair of `end_bus`, the age of the oldest reading of its flows or else of those at its buses.

    `readings` are those of a region's Evidence. A branch without any at its buses gets the age of the oldest one.
    """
    is_present = np.isfinite(readings["variance"]) & (readings["sensor_sigma"] > 0)
    ages_us = np.where(is_present, readings["age_us"], -1).max(axis=1).astype(np.int64)
    bus_ages_us, flow_ages_us = ages_us[bus_count : 2 * bus_count].copy(), ages_us[2 * bus_count :][: len(end_bus)]
    np.maximum.at(bus_ages_us, end_bus, flow_ages_us)
    branch_ages_us = np.where(flow_ages_us >= 0, flow_ages_us, bus_ages_us[end_bus]).reshape(-1, 2).max(axis=1)
    return np.asarray(np.where(branch_ages_us >= 0, branch_ages_us, ages_us.max(initial=0)))
