"""Expires a silent gateway's readings and reports together, and discounts those that a slow scan lets count longer."""

import numpy as np

from gridtwin.arrays import IndexArray
from gridtwin.estimation.compilation import compile_allocating, compile_entry, compile_inline
from gridtwin.estimation.measurements.readings import CLOCK_TOLERANCE_US
from gridtwin.estimation.network.layout import UNREPORTED, Tables
from gridtwin.estimation.parameters import OPENING_SIGMAS, TRIP_VOLTAGE_CHANGE
from gridtwin.model.frame import NO_AGE_US
from gridtwin.model.sensors import MAX_READING_AGE_US

MAX_LIVE_SILENCE_US = 4_000_000
"""Later, a gateway's readings would expire one by one, and each version would have to find what is still observable."""


@compile_entry
def expire_silent_gateways(tables: Tables, gateway_age_us: IndexArray) -> None:
    """Call this after loading a live frame."""
    has_expired = False
    for age_us in gateway_age_us:
        has_expired |= MAX_LIVE_SILENCE_US < age_us <= MAX_READING_AGE_US
    if not has_expired:
        return
    min_age_us = MAX_LIVE_SILENCE_US - CLOCK_TOLERANCE_US  # A gateway may send newer readings without claims.
    for index in range(2 * tables.link_start):
        row, gateway = tables.rows[index], tables.history[index].gateway
        is_old = gateway >= 0 and row.reading_weight > 0 and row.age_us > min_age_us
        if is_old and MAX_LIVE_SILENCE_US < gateway_age_us[gateway] <= MAX_READING_AGE_US:
            row.reading_weight = row.weight = 0.0
    for end in tables.ends:
        is_old = end.breaker >= 0 and end.silence_us > min_age_us  # It is 0 for a crew report.
        if is_old and MAX_LIVE_SILENCE_US < gateway_age_us[end.gateway] <= MAX_READING_AGE_US:
            end.report, end.change_age_us = UNREPORTED, NO_AGE_US


@compile_inline
def _outlasts_gateway(tables: Tables, gateway_age_us: IndexArray, index: int) -> bool:
    row = tables.rows[index]
    is_old = row.reading_weight > 0 and row.age_us > MAX_READING_AGE_US  # A gateway may send readings without claims.
    return bool(is_old and gateway_age_us[tables.history[index].gateway] > MAX_READING_AGE_US)


@compile_allocating
def discount_expired_gateways(tables: Tables, gateway_age_us: IndexArray) -> None:
    """Widen the variances of the slowly scanned readings that outlast their gateway's statuses.

    Any of its branches may have opened since, which moves each flow by up to the largest of them.
    """
    if len(gateway_age_us) == 0 or gateway_age_us.max() <= MAX_READING_AGE_US:
        return
    largest_flows = np.zeros(len(gateway_age_us))
    for index in range(2 * tables.injection_start, 2 * tables.link_start):
        if _outlasts_gateway(tables, gateway_age_us, index):
            gateway = tables.history[index].gateway
            largest_flows[gateway] = max(largest_flows[gateway], abs(tables.rows[index].measured))
    for index in range(2 * tables.link_start):
        if _outlasts_gateway(tables, gateway_age_us, index):
            row, past = tables.rows[index], tables.history[index]
            change = largest_flows[past.gateway] if index >= 2 * tables.flow_start else abs(row.measured)
            change = TRIP_VOLTAGE_CHANGE if index < 2 * tables.injection_start else change
            past.hidden_variance += (change / OPENING_SIGMAS) ** 2
            row.reading_weight = 1 / (past.variance + past.hidden_variance)
