"""Enforces promise P11 on the values about to be published, whatever the solve and the breaker tests did."""

import cmath
import math

from gridtwin.arrays import RecordArray
from gridtwin.estimation.compilation import compile_entry, compile_helper, widen_integer
from gridtwin.estimation.network.layout import FROM_CLOSED, TIE_P_BALANCED, TIE_Q_BALANCED, TO_CLOSED, Tables
from gridtwin.estimation.parameters import MAX_IMBALANCE_PU
from gridtwin.model.state import Label, Reason

RECORD_RESOLUTION_PU = 5e-7
"""The rounding error of a voltage in the table of tie ends."""
_UNKNOWN, _NOT_CONVERGED = int(Label.UNKNOWN), int(Reason.NOT_CONVERGED)


@compile_helper
def _do_ends_disagree(tables: Tables, index: int, record: RecordArray, sent: complex, received: complex) -> bool:
    """`index` is a tie's from end, and `record` the neighbour's description of the to end. NaN agrees with anything."""
    has_p = record["p_variance"] < math.inf or record["flags"] & TIE_P_BALANCED != 0
    has_q = record["q_variance"] < math.inf or record["flags"] & TIE_Q_BALANCED != 0
    if has_p and abs(received.real - record["p"]) > MAX_IMBALANCE_PU:
        return True
    if has_q and abs(received.imag - record["q"]) > MAX_IMBALANCE_PU:
        return True
    near, far, published = tables.ends[index], tables.ends[index + 1], tables.branches[index // 2].accepted
    for flow, closed_here in ((sent, FROM_CLOSED), (received, TO_CLOSED)):
        if not (abs(flow) > MAX_IMBALANCE_PU or (published != 0 and published & ~closed_here == 0)):
            return False
    if not tables.buses[near.bus].is_solved:
        return False
    angle, magnitude = tables.estimate_point[near.bus, 0], tables.estimate_point[near.bus, 1]
    far_voltage = near.drop_slope * sent.conjugate() / magnitude + near.drop_offset * magnitude
    far_flow = far.self_term * abs(far_voltage) ** 2 + far.mutual_term * far_voltage * magnitude
    error = abs(far_voltage - cmath.rect(float(record["magnitude"]), record["angle"] - angle)) - RECORD_RESOLUTION_PU
    return bool(abs(far_flow - received) > MAX_IMBALANCE_PU or error * abs(near.mutual_term) > MAX_IMBALANCE_PU)


@compile_entry
def withhold_disagreeing_ties(tables: Tables, tie_table: RecordArray, base_mva: float, branches: RecordArray) -> None:
    """Withhold the flows of each tie that does not fit its branch equations or the neighbour's final values."""
    for tie_end in tables.tie_ends:
        index = widen_integer(tie_end)
        if index % 2:
            continue  # The area of the from end publishes both flows.
        values = branches[index // 2]
        sent = complex(values[0].value / base_mva, values[1].value / base_mva)
        received = complex(values[2].value / base_mva, values[3].value / base_mva)
        if _do_ends_disagree(tables, index, tie_table[tables.ends[index + 1].tie_slot], sent, received):
            for column in range(len(values)):
                values[column].value = values[column].sigma = math.nan
                values[column].label, values[column].reason, values[column].flags = _UNKNOWN, _NOT_CONVERGED, 0
