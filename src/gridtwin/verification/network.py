"""The AC network equations of the reference estimator, for one known topology."""

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components
from scipy.sparse.linalg import spsolve

from gridtwin.arrays import BoolArray, ComplexArray, FloatArray, IndexArray, Int64Array
from gridtwin.model.grid import BranchKind, Grid, get_end_buses
from gridtwin.model.sensors import FIRST_BRANCH_KIND, SensorKind, Sensors


def find_components(grid: Grid, is_connecting: BoolArray) -> IndexArray:
    """Return each bus's connected component in the graph of the branches with `is_connecting`."""
    ends = (grid.branches.from_bus_index[is_connecting], grid.branches.to_bus_index[is_connecting])
    graph = sparse.coo_array((np.ones(len(ends[0])), ends), shape=(len(grid.buses),) * 2)
    return np.asarray(connected_components(graph, directed=False)[1], np.int32)


def find_supplied_buses(grid: Grid, bus_island: IndexArray) -> BoolArray:
    """Return the buses of the islands that have a slack bus or a generator in service."""
    has_source = grid.buses.is_slack.copy()
    has_source[grid.generators.bus_index[grid.generators.is_in_service]] = True
    return np.isin(bus_island, bus_island[has_source])


def find_couplers(grid: Grid) -> BoolArray:
    branches = grid.branches
    is_zero_impedance = (branches.resistance_pu == 0) & (branches.reactance_pu == 0)
    return np.asarray((branches.kind == BranchKind.COUPLER) | is_zero_impedance)


def compute_admittances(grid: Grid, is_closed: BoolArray) -> tuple[ComplexArray, ComplexArray]:
    """Return (own, mutual), each of shape (branch_count, 2), with I_end = own * V_end + mutual * V_other_end.

    An open end is eliminated by Kron reduction. Couplers have zeros.
    """
    branches = grid.branches
    is_coupler = find_couplers(grid)
    series = 1 / np.where(is_coupler, 1.0, branches.resistance_pu + 1j * branches.reactance_pu)
    tap = branches.ratio * np.exp(1j * np.radians(branches.shift_deg))
    from_own = (series + branches.from_conductance_pu + 1j * branches.from_susceptance_pu) / branches.ratio**2
    own = np.column_stack([from_own, series + branches.to_conductance_pu + 1j * branches.to_susceptance_pu])
    mutual = np.column_stack([-series / tap.conj(), -series / tap])
    is_connected = is_closed.all(axis=1, keepdims=True)
    own = np.where(is_connected, own, own - mutual * mutual[:, ::-1] / own[:, ::-1])
    is_used = is_closed & ~is_coupler[:, None]
    return own * is_used, np.where(is_used & is_connected, mutual, 0)


def get_kind_offsets(grid: Grid) -> Int64Array:
    """Return the first row of each analog SensorKind in the quantity vector, followed by the vector's length."""
    return np.cumsum([0] + [len(grid.buses)] * 4 + [2 * len(grid.branches)] * 3)


def get_sensor_rows(grid: Grid, sensors: Sensors, sensor_index: IndexArray | Int64Array) -> Int64Array:
    """Return the row of the quantity vector that each analog sensor measures."""
    kind, element = sensors.kind[sensor_index], sensors.element_index[sensor_index].astype(np.int64)
    offset = np.where(kind >= FIRST_BRANCH_KIND, 2 * element + sensors.side[sensor_index], element)
    return np.asarray(get_kind_offsets(grid)[kind] + offset)


def get_unit_scales(grid: Grid) -> FloatArray:
    """Return, for each row of the quantity vector, the engineering units per per-unit value or radian."""
    offsets = get_kind_offsets(grid)
    scale = np.full(offsets[-1], float(grid.base_mva))
    scale[: offsets[SensorKind.ANGLE_DEG]] = 1.0
    scale[offsets[SensorKind.ANGLE_DEG] : offsets[SensorKind.P_INJECTION_MW]] = np.degrees(1.0)
    end_kv = grid.buses.base_kv[get_end_buses(grid).ravel()]
    scale[offsets[SensorKind.CURRENT_KA] :] /= np.sqrt(3.0) * np.where(end_kv > 0, end_kv, 1.0)
    return scale


class Network:
    """Maps the variables [|V| per node, angle per node, P per coupler, Q per coupler] to every quantity.

    A node is a set of buses joined by closed couplers. The quantity vector has one block per analog SensorKind, in
    per unit and radians; branch end 2 * b + side belongs to branch b.
    """

    def __init__(self, grid: Grid, is_closed: BoolArray, is_energized: BoolArray) -> None:
        self.grid = grid
        self._is_connected = is_closed.all(axis=1)
        is_closed_coupler = self._is_connected & find_couplers(grid)
        self.bus_node = find_components(grid, is_closed_coupler)
        self.node_count = int(self.bus_node.max()) + 1
        end_bus = get_end_buses(grid)
        self._couplers = np.flatnonzero(is_closed_coupler & is_energized[end_bus[:, 0]])
        self.variable_count = 2 * (self.node_count + len(self._couplers))
        own, mutual = compute_admittances(grid, is_closed)
        self._own, self._mutual = (own * is_energized[end_bus]).ravel(), (mutual * is_energized[end_bus]).ravel()
        self._end_node, self._other_node = self.bus_node[end_bus].ravel(), self.bus_node[end_bus[:, ::-1]].ravel()
        self._shunt = (grid.buses.shunt_conductance_pu - 1j * grid.buses.shunt_susceptance_pu) * is_energized
        self._incidence = self._select(end_bus.ravel(), len(grid.buses)).T.tocsr()
        self._coupler_flow = self._build_coupler_flows()

    def _select(self, columns: IndexArray, column_count: int | None = None) -> sparse.csr_array:
        shape = (len(columns), column_count or self.variable_count)
        return sparse.csr_array((np.ones(len(columns)), (np.arange(len(columns)), columns)), shape=shape)

    def _build_coupler_flows(self) -> sparse.csr_array:
        count = len(self._couplers)
        p_column = 2 * self.node_count + np.arange(count)
        rows = np.concatenate([2 * self._couplers, 2 * self._couplers + 1] * 2)
        columns = np.concatenate([p_column, p_column, p_column + count, p_column + count])
        values = np.repeat([1, -1, 1j, -1j], count)
        return sparse.csr_array((values, (rows, columns)), shape=(len(self._own), self.variable_count))

    def build_structure(self) -> sparse.csr_array:
        """Return one row per bus that has an entry for every variable on which its quantities can depend."""
        nodes = self._incidence @ self._select(self._other_node) + self._select(self.bus_node)
        angles = self._incidence @ self._select(self._other_node + self.node_count)
        angles += self._select(self.bus_node + self.node_count)
        return sparse.csr_array(nodes + angles + self._incidence @ abs(self._coupler_flow))

    def create_flat_start(self) -> FloatArray:
        """Return 1 per unit everywhere, with the angles that minimize the flows caused by phase shifters."""
        variables = np.zeros(self.variable_count)
        variables[: self.node_count] = 1.0
        shift_rad = np.radians((self.grid.branches.shift_deg + 180.0) % 360.0 - 180.0)
        if shift_rad.any():
            weight = np.abs(self._mutual[::2])
            difference = self._select(self._end_node[::2], self.node_count)
            difference -= self._select(self._other_node[::2], self.node_count)
            laplacian = difference.T @ sparse.diags_array(weight) @ difference
            laplacian += 1e-7 * sparse.eye_array(self.node_count)
            angles = spsolve(laplacian.tocsc(), difference.T @ (weight * shift_rad))
            variables[self.node_count : 2 * self.node_count] = angles
        return variables

    def linearize(self, variables: FloatArray) -> tuple[FloatArray, sparse.csr_array]:
        """Return the quantity vector at `variables` and its Jacobian."""
        diagonal, count = sparse.diags_array, self.node_count
        magnitude, angle = variables[:count], variables[count : 2 * count]
        near, far = magnitude[self._end_node], magnitude[self._other_node]
        # S = conj(own) |V_a|^2 + conj(mutual) |V_a| |V_b| exp(j (angle_a - angle_b))
        rotation = self._mutual.conj() * np.exp(1j * (angle[self._end_node] - angle[self._other_node]))
        flow = self._own.conj() * near**2 + rotation * near * far + self._coupler_flow @ variables
        angle_difference = self._select(self._end_node + count) - self._select(self._other_node + count)
        flow_gradient = (
            diagonal(2 * self._own.conj() * near + rotation * far) @ self._select(self._end_node)
            + diagonal(rotation * near) @ self._select(self._other_node)
            + diagonal(1j * rotation * near * far) @ angle_difference
            + self._coupler_flow
        )
        bus_magnitude, magnitude_gradient = magnitude[self.bus_node], self._select(self.bus_node)
        injection = self._incidence @ flow + self._shunt * bus_magnitude**2
        injection_gradient = self._incidence @ flow_gradient
        injection_gradient += diagonal(2 * self._shunt * bus_magnitude) @ magnitude_gradient
        # |I| = |S| / |V|
        current = np.abs(flow) / near
        current_gradient = (diagonal(np.exp(-1j * np.angle(flow)) / near) @ flow_gradient).real
        current_gradient -= diagonal(current / near) @ self._select(self._end_node)
        blocks = [
            (bus_magnitude, magnitude_gradient),
            (angle[self.bus_node], self._select(self.bus_node + count)),
            (injection.real, injection_gradient.real),
            (injection.imag, injection_gradient.imag),
            (flow.real, flow_gradient.real),
            (flow.imag, flow_gradient.imag),
            (current, current_gradient),
        ]
        jacobian = sparse.vstack([sparse.csr_array(gradient) for _, gradient in blocks], format="csr")
        return np.concatenate([value for value, _ in blocks]), jacobian
