"""The exact boundary solver: Schur complements travel up the merge tree, solutions and covariances down."""

import asyncio
from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np

from gridtwin.arrays import BoolArray, IndexArray
from gridtwin.errors import InvalidInputError
from gridtwin.estimation.boundary.blocks import Attempt, Boundary, BoundaryBlock
from gridtwin.estimation.boundary.exchange import create_tag
from gridtwin.estimation.boundary.fronts import MAX_FRONT_SIZE, Front, Workspace, eliminate_front, solve_front
from gridtwin.estimation.parameters import RANK_PIVOT_RATIO, VARIANCE_PERIOD


@dataclass(frozen=True)
class _Schedule:
    node_worker: list[int]
    merges: list[int]
    """This worker's merge nodes, children first, and those that wait for no other worker before the others."""
    exported: list[int]
    """This worker's nodes whose parent is on another worker."""


class MergeTreeSolver:
    """Implements `BoundarySolver`. A round refactorizes only the paths from changed areas to the root.

    Covariances cost twice as much as the factorization and change slowly, so they too are updated along paths.
    """

    def __init__(self, boundary: Boundary) -> None:
        self._area_count = boundary.area_count
        self._threshold = RANK_PIVOT_RATIO * boundary.voltage_pivot
        self._children = dict(enumerate(boundary.merge_children.tolist(), boundary.area_count))
        self._parent = {child: node for node, children in self._children.items() for child in children}
        self._variables = [boundary.get_variables(area) for area in range(boundary.area_count)]
        self._front_variables: dict[int, IndexArray] = {}
        for node, (left, right) in self._children.items():
            variables = self._front_variables[node] = np.union1d(self._variables[left], self._variables[right])
            self._variables.append(variables[boundary.elimination_node[variables] != node])
        size = 2 * max(map(len, self._front_variables.values()), default=0)
        if size > MAX_FRONT_SIZE:
            raise InvalidInputError(f"a merge has {size} boundary unknowns; expected at most {MAX_FRONT_SIZE}")
        self._workspace = Workspace(size)
        self._fronts: dict[int, Front] = {}
        self._blocks: dict[int, BoundaryBlock] = {}
        self._schedule_key = (b"", -1)
        self._has_covariances = False
        self._attempt_count = 0
        self._schedule = _Schedule([], [], [])

    def _create_front(self, node: int) -> Front:
        variables = self._front_variables[node]
        size = 2 * len(variables)
        count = size - 2 * len(self._variables[node])
        left, right = (
            (2 * np.searchsorted(variables, self._variables[child])[:, None] + np.arange(2)).ravel().astype(np.int32)
            for child in self._children[node]
        )
        return Front(node * 7919, left, right, count, size)

    def _update_schedule(self, attempt: Attempt) -> _Schedule:
        key = (attempt.area_worker.tobytes(), attempt.worker_index)
        if key == self._schedule_key:
            return self._schedule
        node_worker: list[int] = attempt.area_worker.tolist()
        hop_count = [0] * self._area_count
        for left, right in self._children.values():
            # The merge runs where its larger input already is.
            near, far = (left, right) if len(self._variables[left]) >= len(self._variables[right]) else (right, left)
            node_worker.append(node_worker[near])
            hop_count.append(max(hop_count[near], hop_count[far] + (node_worker[far] != node_worker[near])))
        own = [node for node, worker in enumerate(node_worker) if worker == attempt.worker_index]
        merges = sorted((node for node in own if node >= self._area_count), key=lambda node: (hop_count[node], node))
        exported = [node for node in own if node_worker[self._parent.get(node, node)] != attempt.worker_index]
        self._fronts = {node: self._fronts.get(node) or self._create_front(node) for node in merges}
        needed = {*merges, *(child for node in merges for child in self._children[node])}
        self._blocks = {node: self._blocks.get(node) or BoundaryBlock(self._variables[node]) for node in needed}
        self._has_covariances = False
        self._schedule_key, self._schedule = key, _Schedule(node_worker, merges, exported)
        return self._schedule

    async def solve(
        self, blocks: Mapping[int, BoundaryBlock], is_changed: BoolArray, attempt: Attempt, round_index: int
    ) -> None:
        schedule = self._update_schedule(attempt)
        node_worker, exchange, worker = schedule.node_worker, attempt.exchange, attempt.worker_index
        nodes = {**self._blocks, **blocks}
        changed: list[bool] = is_changed.tolist()
        for left, right in self._children.values():
            changed.append(changed[left] or changed[right])
        self._attempt_count += round_index == 0
        is_needed = {
            area: changed[area] and (block.needs_covariance or not self._has_covariances)
            for area, block in blocks.items()
        }

        async def send_information(node: int) -> None:
            tag = create_tag(round_index, 2 * node + 1)
            exchange.send(
                node_worker[self._parent[node]], tag, b"".join([nodes[node].information.data, bytes([is_needed[node]])])
            )
            await asyncio.sleep(0)

        async def receive_result(node: int) -> None:
            payload = await exchange.receive(node_worker[self._parent[node]], create_tag(round_index, 2 * node + 2))
            block, result = nodes[node], np.frombuffer(payload)
            block.result[: len(result)] = result
            block.has_new_covariance = len(result) == len(block.result)

        exported_areas = [node for node in schedule.exported if node < self._area_count]
        for node in exported_areas:
            if changed[node]:
                await send_information(node)
        for node in schedule.merges:
            if not changed[node]:
                continue
            left, right = self._children[node]
            for child in (left, right):
                if changed[child] and node_worker[child] != worker:
                    payload = await exchange.receive(node_worker[child], create_tag(round_index, 2 * child + 1))
                    nodes[child].information[:] = np.frombuffer(payload, count=len(nodes[child].information))
                    is_needed[child] = bool(payload[-1])
            is_needed[node] = is_needed.get(left, False) or is_needed.get(right, False) or not self._has_covariances
            inputs = nodes[left].information, nodes[right].information
            eliminate_front(self._fronts[node], *inputs, self._threshold, self._workspace, nodes[node].information)
            if node in schedule.exported:
                await send_information(node)

        root = len(node_worker) - 1
        if root in nodes:
            nodes[root].has_new_covariance = is_needed.get(root, False)
        for node in reversed(schedule.merges):
            if node in schedule.exported:
                await receive_result(node)
            block, (left, right) = nodes[node], self._children[node]
            is_due = round_index == 0 and (self._attempt_count + node) % VARIANCE_PERIOD == 0
            flags = block.has_new_covariance or is_due, is_needed.get(left, False), is_needed.get(right, False)
            nodes[left].has_new_covariance, nodes[right].has_new_covariance = solve_front(
                self._fronts[node], block.result, flags, self._workspace, nodes[left].result, nodes[right].result
            )
            for child in (left, right):
                if node_worker[child] != worker:
                    block = nodes[child]
                    result = block.result if block.has_new_covariance else block.result[: block.side_length]
                    exchange.send(node_worker[child], create_tag(round_index, 2 * child + 2), result.tobytes())
                    await asyncio.sleep(0)
        for node in exported_areas:
            await receive_result(node)
        self._has_covariances = True
