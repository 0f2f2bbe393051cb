"""Expires all of a silent gateway's readings and reports together."""

from gridtwin.arrays import IndexArray
from gridtwin.estimation.network.layout import UNREPORTED, Tables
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
    is_removed = (gateway >= 0) & is_expired[gateway] & (rows["reading_weight"] > 0)
    rows["reading_weight"][is_removed] = rows["weight"][is_removed] = 0.0
    is_removed = (ends["breaker"] >= 0) & is_expired[ends["gateway"]]
    ends["report"][is_removed], ends["change_age_us"][is_removed] = UNREPORTED, NO_AGE_US
