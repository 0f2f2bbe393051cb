"""How each reading of a region responds to an event: the linearized AC power flow of the region and its surroundings.

Regulating generators hold their voltages, and share an imbalance in proportion to their capacities. Every event is a
combination of injections. By the compensation theorem, a change of a branch acts on all other elements as injections
at its two ends, whether or not the network contains that branch.
"""

from collections.abc import Generator

import numpy as np
from scipy.sparse import csc_array, csr_array, diags_array
from scipy.sparse.csgraph import connected_components
from scipy.sparse.linalg import splu

from gridtwin.arrays import BoolArray, ComplexArray, FloatArray, Int64Array, RecordArray
from gridtwin.estimation.alignment import likelihood, parameters
from gridtwin.estimation.alignment.responses import create_network, solve_responses
from gridtwin.estimation.explanations.energization import label_components
from gridtwin.estimation.explanations.evidence import Evidence
from gridtwin.estimation.explanations.region import Region, RegionBuilder
from gridtwin.estimation.network.layout import OPEN
from gridtwin.estimation.parameters import RIVAL_SIGMAS
from gridtwin.model.grid import Generators
from gridtwin.model.state import SettingKind

MIN_IMPEDANCE_PU = 1e-4
"""A coupler has this impedance, so that 32 bits resolve the flow that bypasses it."""
MAX_DROP_PU = 0.4
"""An estimate that implies a larger drop across a branch is no operating point."""
REGULATOR_GAIN = 1e7
GOVERNOR_GAIN = 1e-3
"""Of all generators together, per radian: so small that an imbalance turns all angles alike."""
LEAKAGE = 1e-9
"""Makes the equations of a part without a generator regular."""
MIN_BYPASS_SHARE = 0.02
CAPACITY_RESOLUTION_MW = 2.0**-4
"""A power of two, so that sums of capacities cancel exactly in 32 bits."""
STEP_COLUMN_COUNT = 256
PATTERN_COUNT = 3
PATTERN_DTYPE = np.dtype(
    [
        ("columns", "i4", 2),
        ("factors", "f4", 2),
        ("own_rows", "i4", 4),  # The rows that the element itself changes; -1 for none.
        ("own_factors", "f4", 4),
        ("scale", "f4"),  # The prior sigma of its amplitude, relative to the size of the event; 0 for no pattern.
    ]
)
"""One degree of freedom of an event. Its effect is a sum of two columns of `responses`, and of its own rows."""


VOLTAGE, POWER, CURRENT = range(3)


def compute_regulating_capacities(generators: Generators) -> FloatArray:
    """Return the weight, in MW, with which each unit shares an imbalance while online; 0 without a voltage setpoint."""
    counts = np.ceil(np.clip(np.nan_to_num(generators.max_p_mw), CAPACITY_RESOLUTION_MW, 1e5) / CAPACITY_RESOLUTION_MW)
    return np.asarray(CAPACITY_RESOLUTION_MW * counts * ~np.isnan(generators.voltage_setpoint_pu))


class Surroundings:
    """The network of a region's sensitivities, without its flows and breaker positions.

    The nodes are the region's buses, the far ends of its outgoing branches, SURROUNDING_BUS_COUNT more buses, and one
    node for each connected part of the rest. The branches are the region's, its outgoing ones, and the others.
    """

    def __init__(self, builder: RegionBuilder, region: Region) -> None:
        grid, end_bus, graph = builder.system.grid, builder.end_bus, builder.graph
        paired_count = 2 * region.branch_count
        outgoing = region.ends[paired_count:]
        far_buses = end_bus.ravel()[outgoing ^ 1]
        frontier = np.unique(far_buses)
        buses = np.concatenate([region.buses, frontier])
        self.event_bus_count = len(buses)
        """An injection may change at this many first nodes."""
        while len(frontier) and len(buses) < self.event_bus_count + parameters.SURROUNDING_BUS_COUNT:
            frontier = np.setdiff1d(graph[frontier].indices, buses)
            buses = np.concatenate([buses, frontier])
        bus_node = np.full(len(grid.buses), -1)
        bus_node[buses] = np.arange(len(buses))
        rest = np.flatnonzero(bus_node < 0)
        bus_node[rest] = len(buses) + connected_components(graph[rest][:, rest], directed=False)[1]
        self.node_count = int(bus_node.max()) + 1

        branches, nodes = grid.branches, bus_node[end_bus]
        is_other = (nodes >= region.bus_count).all(axis=1) & (nodes[:, 0] != nodes[:, 1])
        others = np.flatnonzero(is_other & branches.is_from_closed & branches.is_to_closed)
        near_buses = region.layout.end_bus
        self.end_node: Int64Array = np.concatenate(
            [
                near_buses[:paired_count].reshape(-1, 2),
                np.column_stack([near_buses[paired_count:], bus_node[far_buses]]),
                nodes[others],
            ]
        )
        self._edges = self.end_node.ravel().astype(np.int32)
        self.bus_count = region.bus_count
        self.branch_ends = np.concatenate(
            [np.arange(paired_count), np.arange(paired_count, region.end_count).repeat(2)]
        ).reshape(-1, 2)
        """The region's two ends of each of its branches; twice the same for an outgoing one."""
        impedances = (branches.resistance_pu + 1j * branches.reactance_pu)[others]
        is_contracted = (nodes[others] >= len(buses)).any(axis=1)
        self.other_impedances = impedances * np.where(is_contracted, parameters.CONTRACTED_IMPEDANCE_RATIO, 1.0)

        breakers, periods_s = builder.system.breakers, np.zeros(len(branches))
        np.fmax.at(periods_s, breakers.branch_index, builder.system.sensors.scan_period_s[breakers.sensor_index])
        self.status_periods_us = (1e6 * periods_s[region.ends[self.branch_ends[:, 0]] // 2]).astype(np.int64)
        """The longest scan period of each branch's statuses; 0 if none is declared."""

        generators = grid.generators
        capacities_mw = compute_regulating_capacities(generators) * generators.is_in_service
        self._model_capacities_mw = np.bincount(bus_node[generators.bus_index], capacities_mw, self.node_count)
        self.slack_nodes = bus_node[grid.buses.is_slack]
        self.capacity_shares: FloatArray
        self.set_capacity_changes(np.zeros(region.bus_count))
        self.has_injection: BoolArray = np.ones(self.event_bus_count, np.bool_)
        self.has_injection[region.layout.constrained_buses] = False

    def set_capacity_changes(self, changes_mw: FloatArray) -> None:
        """Replace `capacity_shares`. `changes_mw` are relative to the model, for each bus of the region."""
        capacities_mw = self._model_capacities_mw + np.pad(changes_mw, (0, self.node_count - self.bus_count))
        capacities_mw[self.slack_nodes] = np.maximum(capacities_mw[self.slack_nodes], 1.0)
        self.capacity_shares = capacities_mw / max(capacities_mw.sum(), 1.0)

    def label_parts(self, is_closed: BoolArray) -> Int64Array:
        return label_components(self._edges, is_closed, self.node_count)

    def find_supplied_nodes(self, is_closed: BoolArray, is_dead: BoolArray, is_changed: BoolArray) -> BoolArray:
        """Return the nodes that reach a generator over closed branches, without passing a dead node.

        An island with a dead node, or with one that `is_changed`, may have lost or gained its generators too. In the
        main part, a dead node shows an unreported opening.
        """
        parts = self.label_parts(is_closed)
        is_suspect = is_dead | is_changed
        if is_suspect.any():
            is_main = parts == np.argmax(np.bincount(parts, self.capacity_shares))
            is_dead = is_dead | (np.isin(parts, parts[is_suspect]) & ~is_main)
            parts = self.label_parts(is_closed & ~is_dead[self.end_node].any(axis=1))
        return np.asarray(np.bincount(parts, self.capacity_shares * ~is_dead)[parts] > 0)


def _compute_flow_derivatives(
    impedances: ComplexArray, charging: ComplexArray, flows: ComplexArray, squares: FloatArray
) -> ComplexArray:
    """Return the derivatives of each branch's two flows by the angles and log magnitudes at its ends.

    The operating point is the flow and the squared voltage at the first end. The shape is (branch_count, 2, 2, 2): the
    flow's end, the variable's end, and the variable.
    """
    admittances, series = np.conj(1 / impedances), flows - charging * squares
    drops = impedances * np.conj(series) / squares
    drops[np.abs(drops) > MAX_DROP_PU] = 0.0
    ratios = np.column_stack([np.conj(1 - drops), 1 - drops])
    mutual = -(admittances * squares)[:, None] * ratios
    own = ((admittances + charging) * squares)[:, None] * np.abs(ratios) ** [0, 2]
    derivatives = np.empty((len(flows), 2, 2, 2), np.complex128)
    for side in range(2):
        derivatives[:, side, side] = np.column_stack([1j * mutual[:, side], 2 * own[:, side] + mutual[:, side]])
        derivatives[:, side, 1 - side] = np.column_stack([-1j * mutual[:, side], mutual[:, side]])
    return derivatives


class Sensitivities:
    """The candidate events of a region on one topology, and their effects on the elements that have sensors."""

    def __init__(
        self,
        region: Region,
        network: Surroundings,
        evidence: Evidence,
        is_closed: BoolArray,
        is_live: BoolArray,
        buffer: RecordArray | None = None,
    ) -> None:
        """`is_closed` is for the network's branches, and `is_live` for its nodes.

        `buffer` is the `responses` of an object that is no longer used. New ones would take a thousand page faults.
        """
        self._region, self._network, self._is_live = region, network, is_live
        self.elements = np.flatnonzero((evidence.readings["sensor_sigma"] > 0).any(axis=1))
        """Row 2k + part belongs to the region's reading element `elements[k]`. A current has the rows of its flow."""
        self.element_rows = np.full(len(evidence.readings) + 1, -2)
        self.element_rows[self.elements] = 2 * np.arange(len(self.elements))
        self._is_closed, self._capacity_shares = is_closed, network.capacity_shares
        self._is_end_open = evidence.ends["report"] == OPEN
        self.omitted_parts = network.label_parts(np.asarray(~is_live[network.end_node].any(axis=1)))
        """Of each node. Adjacent nodes share one if neither is live."""
        elements = self.elements.repeat(2)
        self.quantities = (elements >= region.bus_count).astype(np.uint8) + (elements >= region.layout.current_start)
        """Of each row: VOLTAGE, POWER or CURRENT."""
        self.buses = region.element_bus[elements]
        self.hop_counts = region.hop_counts
        self.gateways = np.unique(evidence.readings["gateway"][self.elements].ravel(), return_inverse=True)[1]
        shape = 2 * network.event_bus_count + 1, len(elements)
        self.responses = buffer if buffer is not None and buffer.shape == shape else np.empty(shape, np.float32)
        """Shape (2 * event_bus_count + 1, row_count): the effects of P and Q at each node, and of P at the slack."""
        parts = network.label_parts(is_closed & is_live[network.end_node].all(axis=1))
        self._has_slack = np.isin(parts, parts[network.slack_nodes]) & is_live
        self._own_injections = np.zeros(len(self.responses))
        """The effect of each row of `responses` on the injection that it changes."""
        self.prior_costs: FloatArray
        self.lines: Int64Array
        """The branch of each event that changes a line; -1 for the others."""
        self.patterns: RecordArray
        """PATTERN_DTYPE, shape (event_count, PATTERN_COUNT), for injections, shunts and last every branch."""

    def has_topology(self, evidence: Evidence, is_live: BoolArray) -> bool:
        return (
            np.array_equal(evidence.ends["report"] == OPEN, self._is_end_open)
            and np.array_equal(is_live, self._is_live)
            and np.array_equal(self._network.capacity_shares, self._capacity_shares)
        )

    def combine_branches(self, branches: tuple[int, ...], sizes: FloatArray) -> RecordArray:
        """Return the patterns of one event that changes all `branches` by about `sizes`, with shape (1, count)."""
        patterns = self.patterns[np.array(branches) - len(self._network.branch_ends)]
        patterns["scale"] *= sizes[:, None]
        nodes = self._network.end_node[list(branches)]
        dispatch = self.create_dispatch_patterns(nodes, sizes[:, None] * ~self._has_slack[nodes[:, ::-1]])
        return np.concatenate([patterns.reshape(1, -1), dispatch], axis=1, dtype=PATTERN_DTYPE)

    def create_dispatch_patterns(self, nodes: Int64Array, imbalances: FloatArray) -> RecordArray:
        """Return the pattern by which the slack takes more or less than its share of the `imbalances` at `nodes`.

        Its prior makes it plausible that the slack takes all. The shape is (1, 1), or (1, 0) without an imbalance.
        """
        imbalance = float(np.linalg.norm(imbalances * self._has_slack[nodes]))
        patterns = np.zeros((1, int(imbalance > 0)), PATTERN_DTYPE)
        patterns["columns"][..., 0], patterns["factors"][..., 0] = len(self.responses) - 1, 1.0
        patterns["own_rows"], patterns["scale"] = -1, imbalance / RIVAL_SIGMAS
        return patterns

    def find_coupled_branches(self, branches: tuple[int, ...], operated: set[int], later: set[int]) -> tuple[int, ...]:
        """Return the `operated` branches that carried a part of the change of `branches`, other than in the model.

        They border the same omitted part, or they are nearby and among those that operated `later`.
        """
        if not (others := sorted(operated - set(branches))):
            return ()
        network, last_bus = self._network, self._region.bus_count - 1
        own_nodes, nodes = network.end_node[list(branches)].ravel(), network.end_node[others]
        is_coupled = np.isin(self.omitted_parts[nodes], self.omitted_parts[own_nodes]) & ~self._is_live[nodes]
        is_coupled &= self._is_live[nodes[:, ::-1]] & self._is_closed[others, None]
        hop_counts = self.hop_counts[own_nodes[own_nodes <= last_bus]].min(axis=0)[nodes.clip(max=last_bus)]
        is_near = (hop_counts <= parameters.RELATED_HOP_COUNT) & (nodes <= last_bus)
        is_coupled |= is_near & np.isin(others, list(later))[:, None]
        return tuple(np.compress(is_coupled.any(axis=1), others).tolist())

    def compute_effects(self, patterns: RecordArray) -> FloatArray:
        """Return the effect of a unit amplitude of each of `patterns` on each row."""
        effects = (patterns["factors"][:, :, None] * self.responses[patterns["columns"]]).sum(axis=1, dtype=np.float64)
        parts, positions = np.nonzero(patterns["own_rows"] >= 0)
        np.add.at(effects, (parts, patterns["own_rows"][parts, positions]), patterns["own_factors"][parts, positions])
        return np.asarray(effects)

    def find_border_branches(self, node: int, is_closed: BoolArray) -> Int64Array:
        """Return the region's branches that are in `is_closed`, and join the omitted part of `node` to a live node."""
        nodes = self._network.end_node[: len(self._network.branch_ends)]
        is_border = (self.omitted_parts[nodes] == self.omitted_parts[node]) & self._is_live[nodes[:, ::-1]]
        return np.flatnonzero(is_border.any(axis=1) & is_closed[: len(nodes)])

    def predict_setting_effects(
        self, change: RecordArray, ends: RecordArray, may_be_closed: BoolArray
    ) -> tuple[FloatArray, FloatArray]:
        """Return the effect of `change` (SETTING_CHANGE_DTYPE) on each row, and the variance from its `sigmas`.

        `may_be_closed` is for the region's branches, at the time of the change.
        """
        network, index, amplitude = self._network, int(change["index"]), complex(change["change"])
        if change["kind"] != SettingKind.TAP_POSITION and not self._is_live[index]:
            patterns = self.patterns[self.find_border_branches(index, may_be_closed) - len(network.branch_ends), :2]
            variances = (self.compute_effects(patterns.ravel()) ** 2).sum(axis=0)
            return np.zeros_like(variances), (abs(amplitude) + change["sigmas"].max()) ** 2 * variances
        patterns = np.zeros(2, PATTERN_DTYPE)
        patterns["columns"][:, 0], patterns["factors"][:, 0], patterns["own_rows"] = 2 * index + np.arange(2), 1.0, -1
        if change["kind"] == SettingKind.TAP_POSITION:
            branch = int(np.argmax(network.branch_ends[:, 0] == index))
            patterns, end = self.patterns[branch - len(network.branch_ends), :2], ends[index]
            impedance = end["impedance"] if abs(end["impedance"]) >= MIN_IMPEDANCE_PU else 1j * MIN_IMPEDANCE_PU
            amplitude = -np.conj(amplitude / impedance) / abs(end["tap"]) ** 2
            amplitude *= self._is_closed[branch] and self._is_live[network.end_node[branch]].all()
        elif change["kind"] == SettingKind.SHUNT_STEP:
            patterns["factors"][1, 0] = network.capacity_shares[index] == 0
            patterns["own_rows"][:, 0] = self.element_rows[self._region.bus_count + index] + np.arange(2)
            patterns["own_factors"][:, 0] = -1.0 * self._is_live[index]
        else:  # The responses have the unit take up a share of its own loss.
            patterns["factors"][0, 0] /= max(1 - network.capacity_shares[index], MIN_BYPASS_SHARE)
            # A change of its setpoint moves the neighbours' voltages too, and so gives less than one unit of Q.
            patterns["factors"][1, 0] /= max(self._own_injections[2 * index + 1], MIN_BYPASS_SHARE)
        effects = self.compute_effects(patterns)
        return np.array([amplitude.real, amplitude.imag]) @ effects, change["sigmas"] ** 2 @ effects**2

    def compute_responses(self, evidence: Evidence) -> Generator[None, None, None]:
        """Complete the object, in steps of about a millisecond."""
        network, jacobian = self._network, self._create_jacobian(evidence)
        yield
        size, is_regulated = 2 * network.node_count, network.capacity_shares > 0
        controls = np.column_stack([GOVERNOR_GAIN * network.capacity_shares, REGULATOR_GAIN * is_regulated]) + LEAKAGE
        factor = splu(csc_array(jacobian[:size] + diags_array(controls.ravel())), "MMD_AT_PLUS_A")
        # At a regulated node, the second column changes the setpoint, by as much as gives about one unit of Q.
        stiffness = np.maximum(np.abs(jacobian.diagonal()[1:size:2]), 1.0)
        sources = np.column_stack([np.ones(network.node_count), np.where(is_regulated, REGULATOR_GAIN / stiffness, 1)])
        sources[~self._is_live] = 0.0
        column_count = 2 * network.event_bus_count
        selected, injection_rows = jacobian[self._list_jacobian_rows()], jacobian[:column_count]
        slack_injections = np.bincount(2 * network.slack_nodes, minlength=size) / max(len(network.slack_nodes), 1)
        self.responses[-1] = selected @ factor.solve(slack_injections * sources.ravel())
        factorized = create_network(factor, selected, injection_rows, sources.ravel())
        for start in range(0, column_count, STEP_COLUMN_COUNT):
            yield
            stop = min(start + STEP_COLUMN_COUNT, column_count)
            solve_responses(factorized, start, stop, self.responses, self._own_injections)
        yield
        self.patterns, self.prior_costs = self._list_events()
        branches = np.arange(-len(self.patterns), 0) + len(network.branch_ends)
        self.lines = np.where(self.prior_costs == parameters.BRANCH_COST, branches, -1)

    def _list_jacobian_rows(self) -> Int64Array:
        region, network = self._region, self._network
        buses, outgoing = np.arange(region.bus_count), np.arange(region.branch_count, len(network.branch_ends))
        flows = network.node_count + np.concatenate([np.arange(2 * region.branch_count), 2 * outgoing])
        voltages = network.node_count + network.end_node.size + buses
        elements = np.concatenate([voltages, buses, flows, flows[region.layout.current_ends]])
        return np.asarray(2 * elements[self.elements, None] + np.arange(2)).ravel()

    def _create_jacobian(self, evidence: Evidence) -> csr_array:
        """Return the derivatives of every node's injection, every end's flow, and every bus's voltage, in turn."""
        region, network = self._region, self._network
        bus_count, node_count, near_ends = region.bus_count, network.node_count, network.branch_ends[:, 0]
        estimates = np.nan_to_num(evidence.readings["estimate"].astype(np.float64))
        voltages = np.where(np.abs(estimates[:bus_count, 1] - 1) < 0.3, estimates[:bus_count, 1], 1.0)
        ends, padding = evidence.ends[near_ends], (0, len(network.other_impedances))
        impedances = np.concatenate([ends["impedance"], network.other_impedances])
        derivatives = _compute_flow_derivatives(
            np.where(np.abs(impedances) < MIN_IMPEDANCE_PU, 1j * MIN_IMPEDANCE_PU, impedances),
            np.pad(np.conj(ends["from_shunt"] + ends["to_shunt"]) / 2, padding),
            np.pad(estimates[2 * bus_count + near_ends] @ [1, 1j], padding),
            np.pad((voltages[network.end_node[: len(ends), 0]] / np.abs(ends["tap"])) ** 2, padding, constant_values=1),
        )
        derivatives[~(self._is_closed & self._is_live[network.end_node].all(axis=1))] = 0.0
        # A branch that is open at one end is a shunt at the other.
        is_open = self._is_end_open[network.branch_ends]
        stubs, sides = np.nonzero(~is_open & is_open[:, ::-1] & self._is_live[network.end_node[: len(ends)]])
        charging = np.conj(ends["from_shunt"] + ends["to_shunt"])[stubs]
        derivatives[stubs, sides, sides, 1] = 2 * charging * voltages[network.end_node[stubs, sides]] ** 2
        end_count, nodes, buses = network.end_node.size, network.end_node.ravel(), np.arange(bus_count)
        variables = (2 * network.end_node[:, None, :, None] + np.arange(2)).repeat(2, axis=1).ravel()
        shunts = 2 * evidence.shunts * voltages**2 * self._is_live[:bus_count]
        values = np.concatenate([derivatives.ravel(), derivatives.ravel(), shunts, 1j * voltages])
        rows = np.concatenate(
            [nodes.repeat(4), node_count + np.arange(end_count).repeat(4), buses, node_count + end_count + buses]
        )
        columns = np.concatenate([variables, variables, 2 * buses + 1, 2 * buses + 1])
        return csr_array(
            (
                np.concatenate([values.real, values.imag]),
                (np.concatenate([2 * rows, 2 * rows + 1]), np.tile(columns, 2)),
            ),
            shape=(2 * (node_count + end_count + bus_count), 2 * node_count),
        )

    def _list_events(self) -> tuple[RecordArray, FloatArray]:
        region, network, is_live = self._region, self._network, self._is_live
        nodes = np.flatnonzero(network.has_injection & is_live[: network.event_bus_count])
        shunts = np.flatnonzero(region.has_shunt & is_live[: region.bus_count])
        branches = np.arange(len(network.branch_ends))
        counts = [len(nodes), len(shunts), len(branches)]
        costs = np.repeat([parameters.INJECTION_COST, parameters.CONTROL_COST, parameters.BRANCH_COST], counts)
        costs[len(nodes) + len(shunts) + np.flatnonzero(region.is_transformer)] = parameters.CONTROL_COST
        patterns = np.zeros((len(costs), PATTERN_COUNT), PATTERN_DTYPE)
        patterns["own_rows"] = -1
        is_unregulated = network.capacity_shares == 0

        group = patterns[: len(nodes)]
        group["columns"][:, :2, 0], group["factors"][:, :2, 0] = 2 * nodes[:, None] + np.arange(2), 1.0
        group["scale"][:, :2] = 1.0, parameters.REACTIVE_RATIO

        group = patterns[len(nodes) : len(nodes) + len(shunts), 0]
        group["columns"][:, 0], group["factors"][:, 0], group["scale"] = 2 * shunts + 1, is_unregulated[shunts], 1.0
        group["own_rows"][:, 0], group["own_factors"][:, 0] = self.element_rows[region.bus_count + shunts] + 1, -1.0

        # A branch's patterns transfer P, transfer Q, and draw Q at both ends.
        group, end_nodes = patterns[len(nodes) + len(shunts) :], network.end_node[branches]
        parts, signs = np.array([0, 1, 1])[:, None], np.array([[1.0, -1.0], [1.0, -1.0], [1.0, 1.0]])
        flows = signs * is_live[end_nodes][:, None, :]
        group["columns"] = 2 * end_nodes[:, None, :] + parts
        group["factors"] = -flows * ((parts == 0) | is_unregulated[end_nodes][:, None, :])
        near, is_inner = 2 * region.bus_count + network.branch_ends[branches, 0], branches < region.branch_count
        far_injections = np.where(is_inner, region.bus_count + end_nodes[:, 1], -1)
        own = np.column_stack(
            [near, np.where(is_inner, near + 1, -1), region.bus_count + end_nodes[:, 0], far_injections]
        )
        group["own_rows"], group["own_factors"] = self.element_rows[own][:, None, :] + parts, np.tile(flows, 2)
        group["scale"] = 1.0, parameters.REACTIVE_RATIO, parameters.REACTIVE_RATIO / 2
        # A closed branch carries most of a transfer back itself, so the amplitude must be larger for the same effect.
        effects = likelihood.measure_largest_effects(self.responses, group[:, :2].flatten())
        group["scale"][:, :2] /= np.clip(effects.reshape(-1, 2) / group["scale"][:, :2], MIN_BYPASS_SHARE, 1.0)
        return patterns, costs
