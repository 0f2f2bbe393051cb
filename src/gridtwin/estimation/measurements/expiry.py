"""Expires a silent gateway's last readings and reports early, once newer readings contradict them.

A trip between two silent gateways is never reported. Dropping only the contradicted readings would keep the branch
closed in the model, and the estimate would explain the newer readings by inventing flows on it.
"""

import numpy as np

from gridtwin.arrays import BoolArray, IndexArray
from gridtwin.estimation.explanations import bad_data
from gridtwin.estimation.measurements import readings
from gridtwin.estimation.network.layout import UNREPORTED, Structure, Tables
from gridtwin.model.frame import NO_AGE_US
from gridtwin.model.sensors import MAX_READING_AGE_US

MIN_SILENCE_US = 250_000
"""A gateway that has missed no more than one flush will soon report a trip itself."""
MAX_LIVE_SILENCE_US = 4_000_000
"""Later, a gateway's readings would expire one by one, and each version would have to find what is still observable."""
MIN_CONTRADICTED_ROW_COUNT = 2


class GatewayExpiry:
    def __init__(self, tables: Tables, gateway_count: int) -> None:
        self._tables = tables
        self._age_us: IndexArray = np.zeros(gateway_count, np.int32)
        self._is_expired = np.zeros(gateway_count, np.bool_)
        self._has_expired = False

    def load_ages(self, gateway_age_us: IndexArray, is_live: bool) -> None:
        """Call this after loading a frame. A gateway stays expired until it reports again."""
        self._age_us = gateway_age_us
        if is_live and gateway_age_us.max(initial=0) > MAX_LIVE_SILENCE_US:
            self._is_expired |= gateway_age_us > MAX_LIVE_SILENCE_US
            self._has_expired = True
        if self._has_expired:
            self._is_expired &= self._find_silent_gateways()
            self._has_expired = bool(self._is_expired.any())
        if self._has_expired:
            self._remove_evidence()

    def expire_contradicted_gateways(self, structure: Structure) -> bool:
        """Expire the silent gateways that the latest solve's residuals implicate. Return whether there is any."""
        tables, is_silent = self._tables, self._find_silent_gateways()
        if not is_silent.any():
            return False
        is_contradicted = is_silent & self._select_gateways(self._find_large_residuals())
        if not is_contradicted.any():
            return False
        # A trial shows whether single faulty sensors among the old readings explain the residuals.
        rows, history = tables.rows, tables.history
        saved_rows, saved_errors = rows.view(np.uint8).copy(), history["gross_error"].copy()
        was_used = rows["weight"] > 0
        bad_data.reject_rows(tables, structure, 0.0)
        is_rejected = was_used & (rows["weight"] == 0)
        if is_silent[history["gateway"][is_rejected]].any():
            is_contradicted &= self._select_gateways(is_rejected | self._find_large_residuals())
        rows.view(np.uint8)[:], history["gross_error"] = saved_rows, saved_errors
        if not is_contradicted.any():
            return False
        self._is_expired |= is_contradicted
        self._has_expired = True
        self._remove_evidence()
        readings.classify_buses(tables)
        return True

    def _find_silent_gateways(self) -> BoolArray:
        return (self._age_us > MIN_SILENCE_US) & (self._age_us <= MAX_READING_AGE_US)

    def _find_large_residuals(self) -> BoolArray:
        rows = self._tables.rows
        redundancy = np.maximum(1 - rows["weight"] * rows["variance"], bad_data.MIN_REDUNDANCY)
        is_large = rows["residual"] ** 2 * rows["weight"] > bad_data.REJECTION_SIGMAS**2 * redundancy
        return np.asarray(is_large & (rows["reading_weight"] > 0))

    def _select_gateways(self, is_row_contradicted: BoolArray) -> BoolArray:
        counts = np.bincount(self._tables.history["gateway"][is_row_contradicted], minlength=len(self._is_expired))
        return counts >= MIN_CONTRADICTED_ROW_COUNT

    def _remove_evidence(self) -> None:
        rows, ends, gateway = self._tables.rows, self._tables.ends, self._tables.history["gateway"]
        is_removed = (gateway >= 0) & self._is_expired[gateway] & (rows["reading_weight"] > 0)
        rows["reading_weight"][is_removed] = rows["weight"][is_removed] = 0.0
        is_removed = (ends["breaker"] >= 0) & self._is_expired[ends["gateway"]]
        ends["report"][is_removed], ends["change_age_us"][is_removed] = UNREPORTED, NO_AGE_US
