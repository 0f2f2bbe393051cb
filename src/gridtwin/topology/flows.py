"""The flows through the switches of a compact group, by Kirchhoff's current law."""

import math

from gridtwin.arrays import RecordArray
from gridtwin.estimation.compilation import compile_helper, compile_inline
from gridtwin.topology.cells import (
    BREAKER_OPEN,
    DE_ENERGIZED,
    DETERMINED,
    NO_RATING,
    TOPOLOGY_UNKNOWN,
    UNOBSERVABLE,
    write_unknown,
    write_value,
)
from gridtwin.topology.connectivity import find_far_side
from gridtwin.topology.layout import (
    CLOSED,
    CRITICAL_COUNT,
    FLOW_COLUMN_COUNT,
    OPEN,
    P_SIGMA,
    Q_SIGMA,
    RESIDENT,
    SATELLITE,
    UNKNOWN,
    UNKNOWN_COUNT,
    Group,
    P,
    Q,
    Scratch,
)
from gridtwin.topology.positions import (
    CRITICAL,
    UNCONFIRMED_OPENING_US,
    Readings,
    StateTables,
    get_change_age,
    has_injection,
)

IMBALANCE_RATIO = 8.0
"""In units of MIN_POWER_PU. A published bus must balance within 0.001 per unit."""


@compile_inline
def _add_outflow(scratch: Scratch, node: int, p: RecordArray, q: RecordArray, sign: float) -> None:
    flows = scratch.flows
    if p["label"] == 0 or q["label"] == 0:
        flows[node, UNKNOWN_COUNT] += 1
        return
    flows[node, P] += sign * p["value"]
    flows[node, Q] += sign * q["value"]
    # The covariances are not known here, and the sum of the sigmas bounds the sigma of the sum.
    flows[node, P_SIGMA] += p["sigma"]
    flows[node, Q_SIGMA] += q["sigma"]
    flows[node, CRITICAL_COUNT] += (p["flags"] | q["flags"]) & CRITICAL


@compile_inline
def _has_flow_ended(
    group: Group, scratch: Scratch, terminal: RecordArray, readings: Readings, reduced: StateTables
) -> bool:
    """Return whether the estimate confirms that no power leaves through `terminal`, whose bay is reported open."""
    if terminal["kind"] == RESIDENT:
        return not has_injection(terminal, reduced.buses[group.sections[terminal["section"]].bus], readings)
    if terminal["branch"] < 0:  # Another area has the flow, but the estimator doubts an opening that stays unconfirmed.
        component = scratch.visits[terminal["node"]].component
        return get_change_age(group, scratch, readings.reports, component, OPEN) > UNCONFIRMED_OPENING_US
    return bool(abs(reduced.branches[terminal["branch"], 2 * terminal["side"]].value) < readings.min_power_mw)


@compile_helper
def _add_open_tie(group: Group, scratch: Scratch, terminal: RecordArray) -> None:
    """Count an unknown outflow wherever the open bay of `terminal`, whose branch another area has, could be joined.

    While the far end is unknown, the estimate has a flow through that bay. Only a complete sum would reveal it.
    """
    flows, visits = scratch.flows, scratch.visits
    main, own = scratch.mains[terminal["section"]].component, visits[terminal["node"]].component
    if flows[main, UNKNOWN_COUNT] == 0:
        return
    for switch in group.switches:
        for node, other in ((switch.from_node, switch.to_node), (switch.to_node, switch.from_node)):
            far = visits[other].component
            is_joint = visits[node].component == main and far != main
            if is_joint and (far == own or visits[far].terminal_count == 0):
                ancestor = node
                while ancestor >= 0:
                    flows[ancestor, UNKNOWN_COUNT] += 1
                    ancestor = visits[ancestor].parent


@compile_inline
def sum_outflows(group: Group, scratch: Scratch, readings: Readings, reduced: StateTables, state: StateTables) -> None:
    """Set each node's row of `flows` to the power that leaves the group from its subtree. It follows `write_nodes`.

    A component whose powers may not balance is marked.
    """
    flows, visits, tolerance_mw = scratch.flows, scratch.visits, IMBALANCE_RATIO * readings.min_power_mw
    for index in range(len(group.nodes)):
        for column in range(FLOW_COLUMN_COUNT):
            flows[index, column] = 0.0
        if not group.nodes[index].is_satellite:
            bus = group.nodes[index].bus
            _add_outflow(scratch, index, state.buses[bus, 2], state.buses[bus, 3], -1.0)
    for index in range(len(group.terminals)):
        terminal = group.terminals[index]
        if terminal.kind == RESIDENT:
            flows[terminal.node, UNKNOWN_COUNT] += terminal.has_shunt
        elif terminal.branch < 0 or (terminal.kind == SATELLITE and scratch.bays[index].published == UNKNOWN):
            flows[terminal.node, UNKNOWN_COUNT] += 1
        else:
            row, column = terminal.branch, 2 * terminal.side
            _add_outflow(scratch, terminal.node, reduced.branches[row, column], reduced.branches[row, column + 1], 1.0)
    for index in range(len(group.switches)):
        if scratch.positions[index] == UNKNOWN:
            flows[group.switches[index].from_node, UNKNOWN_COUNT] += 1
            flows[group.switches[index].to_node, UNKNOWN_COUNT] += 1
    for number in range(len(group.nodes) - 1, 0, -1):
        node = visits[number].visited_node
        parent = visits[node].parent
        if parent >= 0:
            for column in range(FLOW_COLUMN_COUNT):
                flows[parent, column] += flows[node, column]
    # Around an unconfirmed operation, the estimate has flows that no closed switch carries.
    for node in range(len(group.nodes)):
        is_complete = visits[node].parent < 0 and flows[node, UNKNOWN_COUNT] == 0
        visits[node].is_marked = is_complete and max(abs(flows[node, P]), abs(flows[node, Q])) > tolerance_mw
    for index in range(len(group.terminals)):
        terminal, bay = group.terminals[index], scratch.bays[index]
        component = visits[visits[terminal.node].component]
        if bay.position == OPEN and not _has_flow_ended(group, scratch, terminal, readings, reduced):
            component.is_marked = visits[scratch.mains[terminal.section].component].is_marked = True
        elif OPEN in (bay.position, bay.published) and terminal.branch < 0:
            _add_open_tie(group, scratch, terminal)
        elif terminal.kind == SATELLITE and bay.published == UNKNOWN and component.section >= 0:
            component.is_marked = True  # The estimate has a different flow at each end of the satellite's bay.


@compile_inline
def _write_flow(
    switch: RecordArray, state: StateTables, flow: tuple[float, float, float, float], reason: int, flags: int
) -> None:
    """`flow` is P and Q at the from end, and their sigmas."""
    cells, row, (p, q, p_sigma, q_sigma) = state.branches, switch["branch"], flow
    write_value(cells[row, 0], p, p_sigma, reason, flags)
    write_value(cells[row, 1], q, q_sigma, reason, flags)
    write_value(cells[row, 2], 0.0 - p, p_sigma, reason, flags)
    write_value(cells[row, 3], 0.0 - q, q_sigma, reason, flags)


@compile_inline
def _write_loading(switch: RecordArray, state: StateTables, bus: int) -> None:
    p, q, loading = (
        state.branches[switch["branch"], 0],
        state.branches[switch["branch"], 1],
        state.branches[switch["branch"], 4],
    )
    if math.isnan(switch["rating_mva"]):
        write_unknown(loading, NO_RATING)
        return
    apparent, scale = math.hypot(p.value, q.value), 100.0 / switch["rating_mva"]
    if switch["rating_pu"] >= 0 and apparent != 0:
        scale *= switch["rating_pu"] / state.buses[bus, 0].value
    if math.isfinite(apparent * scale):
        write_value(loading, apparent * scale, max(p.sigma, q.sigma) * scale, DETERMINED, p.flags)
    else:
        write_unknown(loading, UNOBSERVABLE)


@compile_inline
def write_switch_flow(group: Group, scratch: Scratch, index: int, state: StateTables) -> None:
    """Write switch `index`'s row of `state.branches`, from the side of it that gives the smaller sigma."""
    switch, flows, position = group.switches[index], scratch.flows, scratch.positions[index]
    bus, reason = group.nodes[switch.from_node].bus, TOPOLOGY_UNKNOWN
    root = scratch.visits[switch.from_node].component
    section = scratch.visits[root].section
    first, second = scratch.visits[root], scratch.visits[scratch.visits[switch.to_node].component]
    is_unconfirmed = (first.is_marked and first.section < 0) or (second.is_marked and second.section < 0)
    position = UNKNOWN if is_unconfirmed else position
    if position == OPEN:
        _write_flow(switch, state, (0.0, 0.0, 0.0, 0.0), BREAKER_OPEN, 0)
        reason = -1
    elif position == CLOSED and state.buses[bus, 0].reason == DE_ENERGIZED:
        _write_flow(switch, state, (0.0, 0.0, 0.0, 0.0), DE_ENERGIZED, 0)
        reason = -1
    elif position == CLOSED and not scratch.visits[root].is_marked and (section < 0 or scratch.mains[section].is_valid):
        node, reason = find_far_side(group, scratch, index), UNOBSERVABLE
        if node >= 0:
            sign = 1.0 if node == switch.to_node else -1.0
            is_far_known, is_near_known = (
                flows[node, UNKNOWN_COUNT] == 0,
                flows[node, UNKNOWN_COUNT] == flows[root, UNKNOWN_COUNT],
            )
            if is_near_known and not (is_far_known and 2 * flows[node, P_SIGMA] <= flows[root, P_SIGMA]):
                flow = (
                    sign * (flows[node, P] - flows[root, P]),
                    sign * (flows[node, Q] - flows[root, Q]),
                    max(flows[root, P_SIGMA] - flows[node, P_SIGMA], 0.0),
                    max(flows[root, Q_SIGMA] - flows[node, Q_SIGMA], 0.0),
                )
                is_critical = flows[root, CRITICAL_COUNT] > flows[node, CRITICAL_COUNT]
                _write_flow(switch, state, flow, DETERMINED, CRITICAL * is_critical)
                reason = -1
            elif is_far_known:
                flow = (sign * flows[node, P], sign * flows[node, Q], flows[node, P_SIGMA], flows[node, Q_SIGMA])
                _write_flow(switch, state, flow, DETERMINED, CRITICAL * (flows[node, CRITICAL_COUNT] > 0))
                reason = -1
    if reason >= 0:
        for column in range(4):
            write_unknown(state.branches[switch.branch, column], reason)
    _write_loading(switch, state, bus)
