"""The loading of the branches whose rating is a current."""

import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.estimation.network.layout import Tables
from gridtwin.model.grid import Branches, compute_rated_flows
from gridtwin.model.state import Label, Reason
from gridtwin.model.tables import select_rows


class CurrentLoadings:
    def __init__(self, model: Branches, first_branch: int, branch_count: int) -> None:
        self._rows = np.flatnonzero(model.rating_voltage_pu[first_branch : first_branch + branch_count] >= 0)
        self.has_current_ratings = len(self._rows) > 0
        self._model = select_rows(model, first_branch + self._rows)

    def write_loadings(self, tables: Tables, tie_table: RecordArray, buses: RecordArray, branches: RecordArray) -> None:
        """Replace the loadings by apparent power in `branches`. A current is unknown if its voltage is."""
        cells, names = branches[self._rows], ("is_own", "bus", "far_bus", "tie_slot")
        ends = {name: tables.ends[name].reshape(-1, 2)[self._rows].T for name in names}
        voltage = buses[np.where(ends["is_own"], ends["bus"], ends["far_bus"]), 0]
        # A tie's far voltage is the neighbour's, and about as certain as the near one.
        voltage_pu = voltage["value"].copy()
        voltage_pu[~ends["is_own"]] = tie_table["magnitude"][ends["tie_slot"][~ends["is_own"]]]
        apparent_mva = np.hypot(cells["value"][:, 0:4:2], cells["value"][:, 1:4:2]).T
        voltage_pu[voltage_pu <= 0] = np.nan
        loading = cells[:, 4]
        value = 100 * compute_rated_flows(self._model, apparent_mva, voltage_pu) / self._model.rating_mva
        has_flow = loading["value"] > 0
        scale = np.divide(value, loading["value"], out=np.ones_like(value), where=has_flow)
        voltage_error = np.where(has_flow, np.fmax(*(voltage["sigma"] / voltage_pu)), 0)
        sigma = np.hypot(loading["sigma"] * scale, value * voltage_error)
        is_lost = np.isnan(sigma) & (loading["label"] != Label.UNKNOWN)
        loading["value"], loading["sigma"] = np.where(np.isnan(sigma), np.nan, value), sigma
        loading["label"][is_lost], loading["reason"][is_lost] = Label.UNKNOWN, Reason.UNOBSERVABLE
        loading["flags"][is_lost] = 0
        branches[self._rows, 4] = loading
