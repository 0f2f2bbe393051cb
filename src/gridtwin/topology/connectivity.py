"""The components and bridges of one group, and the position of each terminal's bay."""

from gridtwin.arrays import RecordArray
from gridtwin.estimation.compilation import compile_helper, compile_inline
from gridtwin.model.frame import Evidence
from gridtwin.topology.layout import CLOSED, OPEN, RESIDENT, UNKNOWN, AreaTables, Group, Need, Scratch

FRESH, OVERRIDE, NO_REPORT = int(Evidence.FRESH), int(Evidence.OVERRIDE), int(Evidence.NONE)
USEFUL, UNDECIDED, SUSPECT, REQUIRED = int(Need.USEFUL), int(Need.UNDECIDED), int(Need.SUSPECT), int(Need.REQUIRED)


@compile_inline
def get_group(tables: AreaTables, index: int) -> Group:
    row = tables.groups[index]
    return Group(
        tables.nodes[row.node_start : row.node_stop],
        tables.links[2 * row.switch_start : 2 * row.switch_stop],
        tables.switches[row.switch_start : row.switch_stop],
        tables.terminals[row.terminal_start : row.terminal_stop],
        tables.sections[row.section_start : row.section_stop],
    )


@compile_inline
def is_assumed(switch: RecordArray, report: RecordArray) -> bool:
    return bool(switch["is_manual"] and report["evidence"] == NO_REPORT)


@compile_inline
def read_positions(group: Group, scratch: Scratch, reports: RecordArray) -> int:
    """Set `positions` from a frame's breakers, and return the number of unknown ones."""
    unknown_count = 0
    for index in range(len(group.switches)):
        switch = group.switches[index]
        report = reports[switch.breaker]
        if report.evidence in (FRESH, OVERRIDE):
            scratch.positions[index] = report.position
        elif is_assumed(switch, report):
            scratch.positions[index] = switch.normal_position
        else:
            scratch.positions[index] = UNKNOWN
            unknown_count += 1
    return unknown_count


@compile_inline
def _start_visit(visit: RecordArray, root: int, parent: int, switch: int, number: int, cursor: int) -> None:
    visit["component"], visit["parent"], visit["parent_switch"], visit["cursor"] = root, parent, switch, cursor
    visit["number"] = visit["low"] = number
    visit["terminal_count"], visit["section"] = 0, -1


@compile_helper
def trace_components(group: Group, scratch: Scratch, is_unknown_closed: bool) -> None:
    """Fill `visits` by Tarjan's search for bridges, and count each component's terminals."""
    nodes, visits, positions = group.nodes, scratch.visits, scratch.positions
    for node in range(len(nodes)):
        visits[node].number = -1
    count = 0
    for root in range(len(nodes)):
        if visits[root].number >= 0:
            continue
        _start_visit(visits[root], root, -1, -1, count, nodes[root].link_start)
        visits[count].visited_node, count, node = root, count + 1, root
        while node >= 0:
            visit = visits[node]
            if visit.cursor == nodes[node].link_stop:
                node = visit.parent
                if node >= 0:
                    visits[node].low = min(visits[node].low, visit.low)
                continue
            link = group.links[visit.cursor]
            visit.cursor += 1
            position = positions[link.switch]
            if (
                link.switch == visit.parent_switch
                or position == OPEN
                or (position == UNKNOWN and not is_unknown_closed)
            ):
                continue
            if visits[link.node].number >= 0:
                visit.low = min(visit.low, visits[link.node].number)
            else:
                _start_visit(visits[link.node], root, node, link.switch, count, nodes[link.node].link_start)
                visits[count].visited_node, count, node = link.node, count + 1, link.node
    for index in range(len(group.terminals)):
        first = visits[visits[group.terminals[index].node].component]
        first.terminal_count += 1
        first.terminal = index


@compile_inline
def find_far_side(group: Group, scratch: Scratch, index: int) -> int:
    """Return the node below switch `index` in the search tree, or -1 if the switch is not a bridge."""
    switch = group.switches[index]
    for node in (switch.from_node, switch.to_node):
        visit = scratch.visits[node]
        if visit.parent_switch == index and visit.low == visit.number:
            return int(node)
    return -1


@compile_helper
def clear_counts(group: Group, scratch: Scratch) -> None:
    for node in range(len(group.nodes)):
        scratch.visits[node].first_count = scratch.visits[node].second_count = 0


@compile_helper
def sum_counts(group: Group, scratch: Scratch) -> None:
    """Replace each node's `first_count` and `second_count` with the sums over its subtree."""
    visits = scratch.visits
    for number in range(len(group.nodes) - 1, 0, -1):
        visit = visits[visits[number].visited_node]
        if visit.parent >= 0:
            visits[visit.parent].first_count += visit.first_count
            visits[visit.parent].second_count += visit.second_count


@compile_inline
def choose_mains(group: Group, scratch: Scratch) -> None:
    """Choose each section's main component: the one with the most terminals, if it has two, or else the busbar's."""
    visits, mains = scratch.visits, scratch.mains
    for index in range(len(group.sections)):
        component = visits[group.sections[index].hub].component
        first = visits[component]
        is_foreign = first.terminal_count > 0 and group.terminals[first.terminal].section != index
        has_busbar = group.sections[index].has_busbar and not is_foreign
        mains[index].component, mains[index].score = component, max(first.terminal_count, 1) if has_busbar else 0
    for terminal in group.terminals:
        component, main = visits[terminal.node].component, mains[terminal.section]
        if visits[component].terminal_count > max(main.score, 1):
            main.component, main.score = component, visits[component].terminal_count
    for index in range(len(group.sections)):
        if mains[index].score:
            visits[mains[index].component].section = index


@compile_helper
def classify_bays(group: Group, scratch: Scratch, has_unknown: bool) -> int:
    """Set each bay's `position` from `positions`, and return the group's Need. It traces the closed switches last."""
    visits, bays = scratch.visits, scratch.bays
    if has_unknown:
        trace_components(group, scratch, True)
        for node in range(len(group.nodes)):
            visits[node].possible_component = visits[node].component
        for index in range(len(group.terminals)):
            is_alone = visits[visits[group.terminals[index].node].component].terminal_count == 1
            bays[index].position = OPEN if is_alone else UNKNOWN
    trace_components(group, scratch, False)
    choose_mains(group, scratch)
    need = 0
    for index in range(len(group.terminals)):
        terminal, bay = group.terminals[index], bays[index]
        visit, main = visits[terminal.node], scratch.mains[terminal.section].component
        first = visits[visit.component]
        may_join_main = has_unknown and visit.possible_component == visits[main].possible_component
        if visit.component == main and first.section == terminal.section:
            bay.position = CLOSED
        elif first.terminal_count > 1 or first.section >= 0:
            bay.position, need = UNKNOWN, max(need, UNDECIDED if may_join_main else REQUIRED)
        elif may_join_main or (has_unknown and bay.position == UNKNOWN):
            bay.position = UNKNOWN
        else:
            bay.position = OPEN
            need = REQUIRED if terminal.kind == RESIDENT and terminal.has_shunt else need
    return need
