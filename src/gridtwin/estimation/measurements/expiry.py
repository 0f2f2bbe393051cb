"""Expires a silent gateway's readings and reports together, and discounts those that a slow scan lets count longer."""

import numpy as np

from gridtwin.arrays import IndexArray
from gridtwin.estimation.measurements.readings import CLOCK_TOLERANCE_US
from gridtwin.estimation.network.layout import UNREPORTED, Tables
from gridtwin.estimation.parameters import OPENING_SIGMAS, TRIP_VOLTAGE_CHANGE
from gridtwin.model.frame import NO_AGE_US
from gridtwin.model.sensors import MAX_READING_AGE_US

MAX_LIVE_SILENCE_US = 4_000_000
"""Later, a gateway's readings would expire one by one, and each version would have to find what is still observable."""


def expire_silent_gateways(tables: Tables, gateway_age_us: IndexArray) -> None:
    """Call this after loading a live frame."""
    if gateway_age_us.max(initial=0) <= MAX_LIVE_SILENCE_US:
        return
    is_expired = (gateway_age_us > MAX_LIVE_SILENCE_US) & (gateway_age_us <= MAX_READING_AGE_US)
    if not is_expired.any():
        return
    rows, ends, gateway = tables.rows, tables.ends, tables.history["gateway"]
    min_age_us = MAX_LIVE_SILENCE_US - CLOCK_TOLERANCE_US  # A gateway may send newer readings without claims.
    is_removed = (gateway >= 0) & is_expired[gateway] & (rows["reading_weight"] > 0) & (rows["age_us"] > min_age_us)
    rows["reading_weight"][is_removed] = rows["weight"][is_removed] = 0.0
    is_removed = (ends["breaker"] >= 0) & is_expired[ends["gateway"]]
    is_removed &= ends["silence_us"] > min_age_us  # It is 0 for a crew report.
    ends["report"][is_removed], ends["change_age_us"][is_removed] = UNREPORTED, NO_AGE_US


def discount_expired_gateways(tables: Tables, gateway_age_us: IndexArray) -> None:
    """Widen the variances of the slowly scanned readings that outlast their gateway's statuses.

    Any of its branches may have opened since, which moves each flow by up to the largest of them.
    """
    if gateway_age_us.max(initial=0) <= MAX_READING_AGE_US:
        return
    rows, history = tables.rows, tables.history
    present = np.flatnonzero(rows["reading_weight"] > 0)
    present = present[gateway_age_us[history["gateway"][present]] > MAX_READING_AGE_US]
    present = present[rows["age_us"][present] > MAX_READING_AGE_US]  # A gateway may send readings without claims.
    if len(present) == 0:
        return
    gateways, sizes = history["gateway"][present], np.abs(rows["measured"][present])
    is_voltage, is_flow = present < 2 * tables.injection_start, present >= 2 * tables.flow_start
    largest_flows = np.zeros(len(gateway_age_us))
    np.maximum.at(largest_flows, gateways, sizes * ~is_voltage)
    changes = np.where(is_voltage, TRIP_VOLTAGE_CHANGE, np.where(is_flow, largest_flows[gateways], sizes))
    history["hidden_variance"][present] += (changes / OPENING_SIGMAS) ** 2
    rows["reading_weight"][present] = 1 / (history["variance"][present] + history["hidden_variance"][present])
