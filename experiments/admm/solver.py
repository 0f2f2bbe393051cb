"""The pairwise boundary solver: consensus between neighbouring areas by over-relaxed ADMM.

A *link* holds one area's copies x of the unknowns that it shares with one neighbour. With the link's penalty matrix P,
consensus value z and scaled multiplier u, an iteration is:

    x = argmin (the area's model + sum over its links of |x - z + u|^2_P / 2), exchanged with the neighbour as y
    u += RELAXATION * (x - y) / 2
    z += RELAXATION * ((x + y) / 2 - z)

journal/admm-comparison.md compares it with the merge tree.
"""

import asyncio
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import count, pairwise

import numpy as np
import scipy.sparse

from experiments.admm.neighbourhood import Neighbourhood, get_unknowns, unpack_matrix
from gridtwin.arrays import BoolArray, FloatArray, IndexArray
from gridtwin.estimation.boundary.blocks import Attempt, Boundary, BoundaryBlock
from gridtwin.estimation.boundary.exchange import create_tag, gather_all
from gridtwin.estimation.parameters import ROUNDING_RATIO

MAX_ITERATION_COUNT = 4000
"""Per Gauss-Newton round. Without agreement by then, every area's values are unknown."""
CHECK_INTERVAL = 10
"""Iterations between two global tests for agreement."""
RELAXATION = 1.7
PENALTY_RATIO = 3.0
"""A link's penalty over the inverse of the sum of both areas' covariances of its unknowns."""
MIN_INFORMATION = 1e6
"""Assumed about each unknown when penalties are chosen. It changes the rate of convergence, never the result."""
MISMATCH_TOLERANCE = 2e-8
"""Between two copies, in per unit or radians. A tie of 1e-4 per unit reactance turns it into 2e-4 per unit of power."""
DRIFT_TOLERANCE_SIGMAS = 3e-4
"""Of a consensus value in one iteration. The remaining error is up to a few hundred times the drift."""


@dataclass
class _Link:
    area: int
    neighbour: int
    unknowns: IndexArray
    """Indices into the area's block."""
    correction: FloatArray
    """Warm start: the previous consensus value minus the previous solution of the area's neighbourhood."""
    multiplier: FloatArray
    """Warm start: the previous P u."""


class _Channel:
    """Swaps one array per link between the two areas of each link."""

    def __init__(self, links: Sequence[_Link], attempt: Attempt, tags: Iterator[int]) -> None:
        """`links` are sorted by (neighbour's worker, neighbour, area), which is the order of received arrays."""
        self._attempt, self._tags = attempt, tags
        self.peer_links: dict[int, list[int]] = defaultdict(list)
        for index, link in enumerate(links):
            self.peer_links[int(attempt.area_worker[link.neighbour])].append(index)
        for indices in self.peer_links.values():
            indices.sort(key=lambda index: (links[index].area, links[index].neighbour))

    async def swap_packed(self, outgoing: Sequence[FloatArray]) -> FloatArray:
        """Send one array to each of `peer_links`, and return the concatenation of theirs."""
        exchange, worker, tag = self._attempt.exchange, self._attempt.worker_index, next(self._tags)
        parts = dict(zip(self.peer_links, outgoing, strict=True))
        for peer, part in parts.items():
            if peer != worker:
                exchange.send(peer, tag, part.tobytes())
        received = [
            parts[peer] if peer == worker else np.frombuffer(await exchange.receive(peer, tag)) for peer in parts
        ]
        return np.concatenate([np.zeros(0), *received])

    async def swap_arrays(self, arrays: Sequence[FloatArray], received_sizes: Sequence[int]) -> list[FloatArray]:
        outgoing = [np.concatenate([arrays[index].ravel() for index in part]) for part in self.peer_links.values()]
        return np.split(await self.swap_packed(outgoing), np.cumsum(received_sizes)[:-1])

    async def confirm_everywhere(self, is_true: bool) -> bool:
        attempt = self._attempt
        workers, tag = sorted(set(attempt.area_worker.tolist())), next(self._tags)
        replies, _ = await gather_all(attempt.exchange, workers, attempt.worker_index, tag, bytes([is_true]), {})
        return all(reply[0] for reply in replies.values())


def _invert_definite(matrix: FloatArray) -> FloatArray:
    scale = 1 / np.sqrt(np.abs(np.diag(matrix)))
    scale = np.outer(scale, scale)
    inverse: FloatArray = np.linalg.inv(matrix * scale) * scale
    return inverse


class AdmmSolver:
    """Implements `BoundarySolver`. Only the test for agreement involves workers that are not neighbours."""

    def __init__(self, boundary: Boundary) -> None:
        self._threshold = boundary.voltage_pivot
        variables = [boundary.get_variables(area) for area in range(boundary.area_count)]
        self._information_sizes = [len(BoundaryBlock(area_variables).information) for area_variables in variables]
        # A bus is shared between its own area and each area that has a tie to it.
        shared: dict[tuple[int, int], set[int]] = defaultdict(set)
        for area, far_area, variable in zip(
            boundary.slot_area, boundary.slot_area[boundary.far_slot], boundary.slot_variable, strict=True
        ):
            shared[int(area), int(far_area)].add(variable)
            shared[int(far_area), int(area)].add(variable)
        self._links: list[list[_Link]] = [[] for _ in variables]
        for (area, neighbour), buses in sorted(shared.items()):
            unknowns = get_unknowns(np.searchsorted(variables[area], sorted(buses)))
            self._links[area].append(_Link(area, neighbour, unknowns, *np.zeros((2, len(unknowns)))))
        self._neighbourhoods = [
            Neighbourhood(area, variables[area], [variables[link.neighbour] for link in links])
            for area, links in enumerate(self._links)
        ]
        self._local_solutions: dict[int, tuple[FloatArray, FloatArray]] = {}
        """For each area: its neighbourhood's solution, and a covariance that is finite in the null space too."""

    async def solve(
        self, blocks: Mapping[int, BoundaryBlock], is_changed: BoolArray, attempt: Attempt, round_index: int
    ) -> None:
        links = [link for area in blocks for link in self._links[area]]
        links.sort(key=lambda link: (attempt.area_worker[link.neighbour], link.neighbour, link.area))
        # Every worker must count the same tags, so one without links takes part in each step.
        channel = _Channel(links, attempt, (create_tag(round_index, sequence) for sequence in count(1)))
        for area, block in blocks.items():
            block.has_new_covariance = bool(is_changed[[area, *(link.neighbour for link in self._links[area])]].any())
        blocks = {area: block for area, block in blocks.items() if self._links[area]}
        await self._solve_neighbourhoods(blocks, links, channel)
        penalties, consensus, multipliers = await self._start_links(links, channel)
        is_agreed = await _iterate_consensus(blocks, links, penalties, consensus, multipliers, channel)
        for link, penalty, value, multiplier in zip(links, penalties, consensus, multipliers, strict=True):
            link.correction[:] = value - self._local_solutions[link.area][0][link.unknowns] if is_agreed else 0.0
            link.multiplier[:] = penalty @ multiplier if is_agreed else 0.0
        if not is_agreed:
            # A small local mismatch bounds no error, so no area keeps its values. A non-finite step fails an area.
            for block in blocks.values():
                block.result[: 2 * len(block.variables)] = np.nan

    async def _solve_neighbourhoods(
        self, blocks: Mapping[int, BoundaryBlock], links: Sequence[_Link], channel: _Channel
    ) -> None:
        sizes = [self._information_sizes[link.neighbour] for link in links]
        received = await channel.swap_arrays([blocks[link.area].information for link in links], sizes)
        information = {link.neighbour: array for link, array in zip(links, received, strict=False)}
        for area, block in blocks.items():
            if block.has_new_covariance:
                inputs = [information[link.neighbour] for link in self._links[area]]
                condensed = self._neighbourhoods[area].solve_block(block, inputs, self._threshold)
                size = 2 * len(block.variables)
                damping = max(MIN_INFORMATION, ROUNDING_RATIO * condensed[-1]) * np.eye(size)
                covariance = _invert_definite(unpack_matrix(condensed, size) + damping)
                self._local_solutions[area] = block.result[:size].copy(), covariance
                await asyncio.sleep(0)

    async def _start_links(
        self, links: Sequence[_Link], channel: _Channel
    ) -> tuple[list[FloatArray], list[FloatArray], list[FloatArray]]:
        """Return each link's P, z and u. Its two areas get equal P and z and opposite u from any two warm starts."""
        proposals = []
        for link in links:
            solution, covariance = self._local_solutions[link.area]
            rows = [solution[link.unknowns] + link.correction, link.multiplier]
            proposals.append(np.vstack([*rows, covariance[np.ix_(link.unknowns, link.unknowns)]]))
        received = await channel.swap_arrays(proposals, [proposal.size for proposal in proposals])
        penalties, consensus, multipliers = [], [], []
        for own, array in zip(proposals, received, strict=False):
            other = array.reshape(own.shape)
            inverse_penalty = (own[2:] + other[2:]) / PENALTY_RATIO
            penalties.append(_invert_definite(inverse_penalty))
            consensus.append((own[0] + other[0]) / 2)
            multipliers.append(inverse_penalty @ (own[1] - other[1]) / 2)
        return penalties, consensus, multipliers


def _join_diagonal(matrices: Sequence[FloatArray]) -> scipy.sparse.csr_array:
    return scipy.sparse.csr_array(scipy.sparse.block_diag(matrices or [np.zeros((0, 0))]))


async def _iterate_consensus(
    blocks: Mapping[int, BoundaryBlock],
    links: Sequence[_Link],
    penalties: Sequence[FloatArray],
    link_consensus: Sequence[FloatArray],
    link_multipliers: Sequence[FloatArray],
    channel: _Channel,
) -> bool:
    """Update each link's z and u and each block's solution in place, and return whether all areas agree."""
    sizes = {area: 2 * len(block.variables) for area, block in blocks.items()}
    starts = dict(zip(blocks, np.cumsum([0, *sizes.values()]), strict=False))
    gains = {area: unpack_matrix(block.information, sizes[area]) for area, block in blocks.items()}
    for link, matrix in zip(links, penalties, strict=True):
        gains[link.area][np.ix_(link.unknowns, link.unknowns)] += matrix
    inverse, penalty = _join_diagonal([_invert_definite(gain) for gain in gains.values()]), _join_diagonal(penalties)
    empty = np.zeros(0)
    offset = np.concatenate([empty, *(np.linalg.solve(gains[a], blocks[a].information[: sizes[a]]) for a in blocks)])
    link_copies = [starts[link.area] + link.unknowns for link in links]
    copies = np.concatenate([empty.astype(np.intp), *link_copies])
    peer_copies = [np.concatenate([link_copies[index] for index in part]) for part in channel.peer_links.values()]
    consensus, multiplier = np.concatenate([empty, *link_consensus]), np.concatenate([empty, *link_multipliers])
    link_starts = np.cumsum([0, *map(len, link_copies)])

    is_agreed, solution = False, offset
    for iteration in range(1, MAX_ITERATION_COUNT + 1):
        solution = offset + inverse @ np.bincount(copies, penalty @ (consensus - multiplier), len(offset))
        own, other = solution[copies], await channel.swap_packed([solution[indices] for indices in peer_copies])
        mismatch, drift = own - other, (own + other) / 2 - consensus
        multiplier += RELAXATION / 2 * mismatch
        consensus += RELAXATION * drift
        if iteration % CHECK_INTERVAL == 0:
            drift_variance = np.add.reduceat(drift * (penalty @ drift), link_starts[:-1]) * 2 / PENALTY_RATIO
            is_agreed = await channel.confirm_everywhere(
                bool(
                    (np.abs(mismatch) < MISMATCH_TOLERANCE).all() and (drift_variance < DRIFT_TOLERANCE_SIGMAS**2).all()
                )
            )
            if is_agreed:
                break
            await asyncio.sleep(0)
    for index, (first, stop) in enumerate(pairwise(link_starts)):
        link_consensus[index][:], link_multipliers[index][:] = consensus[first:stop], multiplier[first:stop]
    for area, block in blocks.items():
        block.result[: sizes[area]] = solution[starts[area] : starts[area] + sizes[area]]
    return is_agreed
