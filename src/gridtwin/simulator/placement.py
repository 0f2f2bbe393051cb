"""Seeded placement of sensors and gateways on any grid."""

from dataclasses import dataclass, replace

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import minimum_spanning_tree

from gridtwin.arrays import BoolArray, ByteArray, FloatArray, IndexArray, Int64Array
from gridtwin.errors import InvalidInputError
from gridtwin.model.graph import find_components, find_group_maxima
from gridtwin.model.grid import Grid
from gridtwin.model.partitioning import partition_graph
from gridtwin.model.power_flow import PowerFlow
from gridtwin.model.sensors import FIRST_BRANCH_KIND, SensorKind, Sensors, Side
from gridtwin.model.tables import concatenate_tables, join_text, select_rows
from gridtwin.model.validation import find_home_buses

_PHASOR_FRACTION = 0.03
_ON_CHANGE_FRACTION = 0.7
"""Of the gateways; their breaker sensors report on change, and the others' periodically."""
_VOLTAGE_SIGMA_PU = 0.004
_ANGLE_SIGMA_DEG = 0.03
_POWER_SIGMA_RANGE_MW = (0.1, 3.0)
_RELATIVE_VOLTAGE_SIGMA = 0.002
_RELATIVE_POWER_SIGMA = 0.01
_MIN_RANGE_SHARE = 0.25
"""With sigmas relative to the value, a meter's range is at least this share of the median power in the grid."""
_METERED_ZERO_INJECTION_FRACTION = 0.3
_ID_PREFIXES = np.array([b"v-", b"a-", b"pi-", b"qi-", b"p-", b"q-", b"i-", b"cb-"])


@dataclass(frozen=True)
class _Candidates:
    """Quantities that can have sensors. One with `rank` below 1 is measured if `sensor_count` allows it."""

    kind: ByteArray
    element_index: IndexArray
    side: ByteArray
    sigma: FloatArray
    rank: FloatArray
    """0 for a quantity that is always measured. P and Q of one location share a rank."""


def create_sensors(
    grid: Grid,
    sensor_count: int,
    gateway_count: int,
    seed: int,
    *,
    unmetered_fraction: float = 0.0,
    base_flow: PowerFlow | None = None,
) -> Sensors:
    """Place `sensor_count` sensors of every kind, with uneven density, behind `gateway_count` gateways.

    The result has more sensors only if `sensor_count` is below the minimum: a breaker sensor at each branch end,
    P and Q flows on a spanning forest, and one voltage per island. It has fewer gateways only if the grid has
    fewer substations. Sensors beyond one for each measured quantity are redundant.

    `unmetered_fraction` of the buses get no analog sensor, whatever that leaves unobservable. With `base_flow`, sigmas
    are relative to its values, and some buses without an injection in the model have injection sensors too.
    """
    if gateway_count < 1:
        raise InvalidInputError(f"gateway_count={gateway_count}; expected at least 1")
    random = np.random.default_rng([seed, 2])
    density = _create_density(grid, random)
    candidates = _create_candidates(grid, density, random)
    home_bus = find_home_buses(grid, candidates.kind, candidates.element_index, candidates.side)
    if base_flow is not None:
        candidates = _scale_to_base_flow(grid, candidates, home_bus, base_flow, random)
    if unmetered_fraction:
        candidates = _remove_unmetered(grid, candidates, home_bus, unmetered_fraction, random)
    copy_count = _allocate_sensors(candidates, density[home_bus], sensor_count, random)

    quantities = select_rows(candidates, copy_count > 0)
    home_bus, copy_count = home_bus[copy_count > 0], copy_count[copy_count > 0]
    rows = np.repeat(np.arange(len(copy_count)), copy_count)
    copy_index = np.arange(len(rows)) - (np.cumsum(copy_count) - copy_count)[rows]
    copy_suffix = np.concatenate([[b""], join_text(b"-", np.arange(2, copy_count.max() + 1))])
    is_on_branch = quantities.kind >= FIRST_BRANCH_KIND
    element_id = np.concatenate([grid.buses.id, grid.branches.id])[
        quantities.element_index + is_on_branch * len(grid.buses)
    ]
    side_suffix = np.array([b"", b"f", b"t"])[is_on_branch + quantities.side]
    quantity_id = join_text(_ID_PREFIXES[quantities.kind], element_id, side_suffix)

    gateway_index = _assign_gateways(grid, gateway_count)[home_bus][rows]
    gateway_count = int(gateway_index.max()) + 1
    kind = quantities.kind[rows]
    accuracy_class = random.choice([1.0, 1.5, 2.0], len(rows), p=[0.6, 0.25, 0.15] if base_flow is None else [1, 0, 0])
    return Sensors(
        id=join_text(quantity_id[rows], copy_suffix[copy_index]),
        gateway_index=gateway_index,
        kind=kind,
        element_index=quantities.element_index[rows],
        side=quantities.side[rows],
        sigma=np.round(quantities.sigma[rows] * accuracy_class, 9),
        is_on_change=(kind == SensorKind.BREAKER) & (random.random(gateway_count) < _ON_CHANGE_FRACTION)[gateway_index],
        gateway_id=join_text(b"gw-", np.arange(gateway_count) + 1),
    )


def _create_density(grid: Grid, random: np.random.Generator) -> FloatArray:
    """Return each bus's relative sensor density, about 0.5 to 1.5: smooth in space and higher at high voltage."""
    position = np.column_stack([grid.substations.x_km, grid.substations.y_km])
    position = position / max(np.ptp(position), 1e-9)
    waves = np.sin(position @ random.normal(0, 9, (2, 6)) + random.uniform(0, 2 * np.pi, 6)).sum(axis=1)
    regional = 1 + 0.3 * np.tanh(waves / 2)
    level = np.interp(grid.buses.base_kv, [20, 400], [0.85, 1.25])
    return np.asarray(np.round(regional[grid.buses.substation_index] * level, 3))


def _find_spanning_branches(grid: Grid, random: np.random.Generator) -> BoolArray:
    """Return a random spanning forest of the closed branches."""
    branches, bus_count = grid.branches, len(grid.buses)
    order = random.permutation(np.flatnonzero(branches.is_from_closed & branches.is_to_closed))
    ends = np.sort([branches.from_bus_index[order], branches.to_bus_index[order]], axis=0)
    distinct = np.unique(ends[0].astype(np.int64) * bus_count + ends[1], return_index=True)[1]
    # Each weight is a position in `order` plus 1, so the tree's weights identify its branches.
    tree = minimum_spanning_tree(csr_array((distinct + 1.0, tuple(ends[:, distinct])), shape=(bus_count, bus_count)))
    is_spanning = np.zeros(len(branches), np.bool_)
    is_spanning[order[tree.data.astype(np.int64) - 1]] = True
    return is_spanning


def _create_candidates(grid: Grid, density: FloatArray, random: np.random.Generator) -> _Candidates:
    buses, branches, generators = grid.buses, grid.branches, grid.generators
    parts = []

    def add_candidates(kind: SensorKind, side: int, sigma: FloatArray | float, rank: FloatArray) -> None:
        count = len(rank)
        kinds, sides = np.full(count, kind, np.uint8), np.full(count, side, np.uint8)
        parts.append(_Candidates(kinds, np.arange(count, dtype=np.int32), sides, np.full(count, sigma), rank))

    def draw_ranks(home_density: FloatArray, measured_fraction: float) -> FloatArray:
        return (1 - random.random(len(home_density))) / (measured_fraction * home_density)

    is_spanning = _find_spanning_branches(grid, random)
    _, island = find_components(len(buses), branches.from_bus_index[is_spanning], branches.to_bus_index[is_spanning])
    phasor_rank = draw_ranks(density, _PHASOR_FRACTION)
    phasor_rank[np.argmax(buses.is_slack)] = 1e-9
    voltage_rank = np.minimum(draw_ranks(density, 0.9), phasor_rank)
    voltage_rank[find_group_maxima(island, buses.base_kv)] = 0
    add_candidates(SensorKind.VOLTAGE_PU, 0, _VOLTAGE_SIGMA_PU, voltage_rank)
    add_candidates(SensorKind.ANGLE_DEG, 0, _ANGLE_SIGMA_DEG, phasor_rank)

    injection_mva = np.hypot(buses.load_p_mw, buses.load_q_mvar)
    injection_mva += np.bincount(generators.bus_index, np.abs(generators.p_mw) * generators.is_in_service, len(buses))
    injection_rank = np.where(buses.is_zero_injection, np.inf, draw_ranks(density, 0.9))
    for kind in (SensorKind.P_INJECTION_MW, SensorKind.Q_INJECTION_MVAR):
        add_candidates(kind, 0, np.clip(0.005 * injection_mva, *_POWER_SIGMA_RANGE_MW), injection_rank)

    # The accuracy of a flow sensor is a fraction of its range: the rating, or else a typical one for the voltage.
    typical_mva = 0.008 * np.maximum(buses.base_kv[branches.from_bus_index], 100) ** 2
    flow_sigma = np.clip(0.002 * np.fmin(branches.rating_mva, 2 * typical_mva), *_POWER_SIGMA_RANGE_MW)
    required_side = random.integers(0, 2, len(branches))
    for side, end_bus in ((Side.FROM, branches.from_bus_index), (Side.TO, branches.to_bus_index)):
        flow_rank = np.where(is_spanning & (required_side == side), 0, draw_ranks(density[end_bus], 0.8))
        add_candidates(SensorKind.P_FLOW_MW, side, flow_sigma, flow_rank)
        add_candidates(SensorKind.Q_FLOW_MVAR, side, flow_sigma, flow_rank)
        base_kv = buses.base_kv[end_bus]
        current_rank = np.where(base_kv > 0, draw_ranks(density[end_bus], 0.25), np.inf)
        add_candidates(SensorKind.CURRENT_KA, side, flow_sigma / (3**0.5 * np.where(base_kv, base_kv, 1)), current_rank)
        add_candidates(SensorKind.BREAKER, side, np.nan, np.zeros(len(branches)))
    return concatenate_tables(parts)


def _scale_to_base_flow(
    grid: Grid, candidates: _Candidates, home_bus: IndexArray, flow: PowerFlow, random: np.random.Generator
) -> _Candidates:
    kind, is_on_branch = candidates.kind, candidates.kind >= FIRST_BRANCH_KIND
    power_mva = np.abs(flow.injection_mva)[home_bus]
    end_mva = np.abs([flow.from_power_mva, flow.to_power_mva])
    power_mva[is_on_branch] = end_mva[candidates.side[is_on_branch], candidates.element_index[is_on_branch]]
    min_range_mva = _MIN_RANGE_SHARE * np.median(power_mva[power_mva > 1e-6]) if (power_mva > 1e-6).any() else 1.0
    sigma = _RELATIVE_POWER_SIGMA * np.maximum(power_mva, min_range_mva)
    base_kv = grid.buses.base_kv[home_bus]
    sigma = np.where(kind == SensorKind.CURRENT_KA, sigma / (3**0.5 * np.where(base_kv, base_kv, 1)), sigma)
    sigma = np.where(kind == SensorKind.VOLTAGE_PU, _RELATIVE_VOLTAGE_SIGMA, sigma)
    sigma = np.where(np.isin(kind, (SensorKind.ANGLE_DEG, SensorKind.BREAKER)), candidates.sigma, sigma)
    bus_rank = (1 - random.random(len(grid.buses))) / _METERED_ZERO_INJECTION_FRACTION
    is_injection = np.isin(kind, (SensorKind.P_INJECTION_MW, SensorKind.Q_INJECTION_MVAR))
    rank = np.where(is_injection & grid.buses.is_zero_injection[home_bus], bus_rank[home_bus], candidates.rank)
    return replace(candidates, sigma=sigma, rank=rank)


def _remove_unmetered(
    grid: Grid, candidates: _Candidates, home_bus: IndexArray, fraction: float, random: np.random.Generator
) -> _Candidates:
    """Keep the breakers, the slack buses and the one required voltage of each island."""
    is_unmetered = (random.permutation(len(grid.buses)) < fraction * len(grid.buses)) & ~grid.buses.is_slack
    is_unmetered[home_bus[(candidates.kind == SensorKind.VOLTAGE_PU) & (candidates.rank == 0)]] = False
    is_removed = is_unmetered[home_bus] & (candidates.kind != SensorKind.BREAKER)
    return replace(candidates, rank=np.where(is_removed, np.inf, candidates.rank))


def _allocate_sensors(
    candidates: _Candidates, density: FloatArray, sensor_count: int, random: np.random.Generator
) -> Int64Array:
    """Return the number of sensors on each candidate."""
    measured_count = np.clip(sensor_count, np.sum(candidates.rank == 0), np.sum(candidates.rank < 1))
    order = np.lexsort((candidates.side, candidates.element_index, candidates.rank))
    copy_count = np.zeros(len(order), np.int64)
    copy_count[order[:measured_count]] = 1
    analog = np.flatnonzero((copy_count > 0) & (candidates.kind != SensorKind.BREAKER))
    weight = density[analog] ** 2
    copy_count[analog] += random.multinomial(max(sensor_count - measured_count, 0), weight / weight.sum())
    return copy_count


def _assign_gateways(grid: Grid, gateway_count: int) -> IndexArray:
    """Return each bus's gateway. A gateway serves whole substations that are adjacent in the network."""
    _, substation = np.unique(grid.buses.substation_index, return_inverse=True)
    ends = substation[grid.branches.from_bus_index], substation[grid.branches.to_bus_index]
    gateway_index, _ = partition_graph(
        np.bincount(substation), ends[0].astype(np.int32), ends[1].astype(np.int32), gateway_count
    )
    return gateway_index[substation]
