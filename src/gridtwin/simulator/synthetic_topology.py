"""The seeded geography and connectivity of a synthetic grid, without electrical parameters."""

from dataclasses import dataclass
from enum import IntEnum

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import minimum_spanning_tree
from scipy.spatial import Delaunay

from gridtwin.arrays import FloatArray, Int64Array

_SITE_SPACING_KM = 12.0
_FEEDER_SPACING_KM = 2.0


class BusRole(IntEnum):
    SUBTRANSMISSION = 0
    SECOND_BUSBAR = 1
    TRANSMISSION = 2
    PLANT = 3
    DISTRIBUTION = 4
    FEEDER = 5


class BranchRole(IntEnum):
    SUBTRANSMISSION_LINE = 0
    TRANSMISSION_LINE = 1
    FEEDER_LINE = 2
    GRID_TRANSFORMER = 3
    PLANT_TRANSFORMER = 4
    DISTRIBUTION_TRANSFORMER = 5
    COUPLER = 6


@dataclass(frozen=True)
class Topology:
    bus_role: Int64Array
    bus_substation: Int64Array
    branch_role: Int64Array
    branch_ends: Int64Array
    """Shape (2, branch_count)."""
    substation_position_km: FloatArray
    """Shape (substation_count, 2)."""


def create_topology(bus_count: int, random: np.random.Generator) -> Topology:
    """Create two meshed levels on one set of sites, with plants, second busbars and radial feeders attached."""
    count = {
        BusRole.SECOND_BUSBAR: max(1, round(0.04 * bus_count)),
        BusRole.TRANSMISSION: max(4, round(0.06 * bus_count)),
        BusRole.PLANT: max(2, round(0.025 * bus_count)),
        BusRole.DISTRIBUTION: round(0.12 * bus_count),
        BusRole.FEEDER: round(0.2 * bus_count),
    }
    site_count = bus_count - sum(count.values())
    bus_role = np.repeat(list(BusRole), [site_count, *count.values()])
    buses = {role: np.flatnonzero(bus_role == role) for role in BusRole}
    position = _create_sites(site_count, random)
    subtransmission = _connect_points(position, 1.42, random)

    transmission_site = np.sort(random.choice(site_count, count[BusRole.TRANSMISSION], replace=False))
    transmission = buses[BusRole.TRANSMISSION][_connect_points(position[transmission_site], 1.65, random)]
    is_double_circuit = random.random(transmission.shape[1]) < 0.15
    plant_host = np.sort(random.choice(len(transmission_site), count[BusRole.PLANT], replace=False))
    distribution_site = np.sort(random.choice(site_count, count[BusRole.DISTRIBUTION], replace=False))
    busbar_site, subtransmission = _split_busbars(subtransmission, buses[BusRole.SECOND_BUSBAR], random)
    feeder_parent, feeder_position = _create_feeders(
        buses[BusRole.DISTRIBUTION], position[distribution_site], buses[BusRole.FEEDER], random
    )
    ends = [
        subtransmission,
        np.repeat(transmission, 1 + is_double_circuit, axis=1),
        np.stack([feeder_parent, buses[BusRole.FEEDER]]),
        np.stack([buses[BusRole.TRANSMISSION], transmission_site]),
        np.stack([buses[BusRole.TRANSMISSION][plant_host], buses[BusRole.PLANT]]),
        np.stack([distribution_site, buses[BusRole.DISTRIBUTION]]),
        np.stack([busbar_site, buses[BusRole.SECOND_BUSBAR]]),
    ]
    hosts = [busbar_site, transmission_site, transmission_site[plant_host], distribution_site]
    return Topology(
        bus_role=bus_role,
        bus_substation=np.concatenate([np.arange(site_count), *hosts, site_count + np.arange(len(feeder_parent))]),
        branch_role=np.repeat(list(BranchRole), [pairs.shape[1] for pairs in ends]),
        branch_ends=np.concatenate(ends, axis=1),
        substation_position_km=np.round(np.concatenate([position, feeder_position]), 2),
    )


def _create_sites(site_count: int, random: np.random.Generator) -> FloatArray:
    """Return positions in a 3:2 rectangle: rural sites on a jittered lattice, and a third in towns."""
    rural_count = site_count - site_count // 3
    row_count = max(2, round((rural_count / 1.5) ** 0.5))
    lattice = np.column_stack(np.divmod(np.arange(rural_count), row_count))
    rural = lattice + random.uniform(0.1, 0.9, lattice.shape)
    town_weight = random.lognormal(0, 0.7, max(1, site_count // 120))
    town = random.choice(len(town_weight), site_count - rural_count, p=town_weight / town_weight.sum())
    centre = rural[random.choice(rural_count, len(town_weight), replace=False)]
    urban = centre[town] + random.normal(0, 1.3, (len(town), 2)) * np.sqrt(town_weight[town, None])
    position = np.concatenate([rural, urban])
    position = position[np.lexsort((position[:, 1], np.floor(position[:, 0] / 4)))]
    return np.asarray((position - position.min(axis=0) + 1) * _SITE_SPACING_KM)


def _connect_points(position: FloatArray, edges_per_point: float, random: np.random.Generator) -> Int64Array:
    """Return a connected planar graph, shape (2, edge_count): a spanning tree plus other short Delaunay edges."""
    point_count = len(position)
    neighbour_start, second = Delaunay(position).vertex_neighbor_vertices
    first = np.repeat(np.arange(point_count), np.diff(neighbour_start))
    keys = np.sort((first * point_count + second)[first < second])
    first, second = np.divmod(keys, point_count)
    length = np.linalg.norm(position[first] - position[second], axis=1)
    tree = minimum_spanning_tree(csr_array((length, (first, second)), shape=(point_count, point_count))).tocoo()
    tree_ends = np.sort([tree.row, tree.col], axis=0).astype(np.int64)
    # Length is judged against the local spacing, so that rural regions are meshed as well as towns.
    ends = np.concatenate([first, second])
    spacing = np.bincount(ends, np.tile(length, 2)) / np.bincount(ends)
    cost = length / np.sqrt(spacing[first] * spacing[second]) * random.uniform(0.6, 1.4, len(length))
    # An edge at a leaf of the tree closes a long loop; most others would only close a triangle.
    is_leaf = np.bincount(tree_ends.ravel(), minlength=point_count) == 1
    cost *= np.where(is_leaf[first] | is_leaf[second], 0.75, 1.0)
    cost[np.searchsorted(keys, tree_ends[0] * point_count + tree_ends[1])] = 0
    selected = np.sort(np.argsort(cost, kind="stable")[: round(edges_per_point * point_count)])
    return np.stack([first[selected], second[selected]])


def _split_busbars(
    line_ends: Int64Array, busbars: Int64Array, random: np.random.Generator
) -> tuple[Int64Array, Int64Array]:
    """Give `busbars` to sites with many lines, and move every second line end. Return the sites and the ends."""
    ends = line_ends.ravel().copy()
    degree = np.bincount(ends)
    sites = np.sort(np.argsort(-np.minimum(degree, 4) - random.random(len(degree)))[: len(busbars)])
    second_busbar = np.arange(len(degree))
    second_busbar[sites] = busbars
    moved = np.argsort(ends, kind="stable")[::2]
    ends[moved] = second_busbar[ends[moved]]
    return sites, ends.reshape(2, -1)


def _create_feeders(
    sources: Int64Array, source_position: FloatArray, feeder_buses: Int64Array, random: np.random.Generator
) -> tuple[Int64Array, FloatArray]:
    """Arrange `feeder_buses` in radial chains from `sources`. Return each one's parent bus and position."""
    index = np.arange(len(feeder_buses))
    is_head = (random.random(len(index)) < 0.25) | (index % 6 == 0)
    chain = np.cumsum(is_head) - 1
    depth = index - np.flatnonzero(is_head)[chain] + 1
    source = random.integers(0, len(sources), chain[-1] + 1)[chain]
    direction = random.normal(0, 1, (chain[-1] + 1, 2))
    direction /= np.linalg.norm(direction, axis=1, keepdims=True)
    offset = direction[chain] * depth[:, None] + random.uniform(-0.25, 0.25, (len(index), 2))
    return np.where(is_head, sources[source], feeder_buses - 1), source_position[source] + offset * _FEEDER_SPACING_KM
