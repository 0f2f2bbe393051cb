"""The steps of the commands that show and change the shard map."""

import asyncio
import itertools
import time
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from pathlib import Path

import numpy as np
import typer

from gridtwin.arrays import FloatArray
from gridtwin.cli.connections import Connections, create_context, run_operation
from gridtwin.cli.options import print_progress
from gridtwin.cli.registry_changes import create_editor
from gridtwin.cluster.node_list import merge_nodes
from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.estimation.boundary.placement import assign_areas
from gridtwin.log.administration import fetch_memberships
from gridtwin.model.catalog import PointCatalog
from gridtwin.model.system import System
from gridtwin.protocol.ingest import GetReadingCounts
from gridtwin.rollout.area_move import AreaMove
from gridtwin.rollout.shard_balance import compute_shard_loads, count_frame_requests, select_step, suggest_shards
from gridtwin.runtime.config import NodeConfig
from gridtwin.runtime.config_file import load_config
from gridtwin.runtime.status import require_one_release

REQUEST_TIMEOUT_S = 2.0


def format_areas(areas: Iterable[int]) -> str:
    runs = [[area for _, area in run] for _, run in itertools.groupby(enumerate(areas), lambda item: item[1] - item[0])]
    return ",".join(f"{run[0]}-{run[-1]}" if len(run) > 1 else str(run[0]) for run in runs)


def _print_moves(target_shards: Mapping[int, int], prefix: str) -> None:
    for target in sorted(set(target_shards.values())):
        areas = sorted(area for area, shard in target_shards.items() if shard == target)
        typer.echo(f"{prefix}: --areas {format_areas(areas)} --to {target}")


class ShardChange:
    def __init__(self, cluster: Connections, timeout_s: float) -> None:
        self._cluster, self._config = cluster, cluster.config
        self._move = AreaMove(create_context(cluster), timeout_s, print_progress)

    async def print_shards(self, measure_s: float) -> None:
        _, system, shard_map = await self._move.read_map()
        self._print_map(system, shard_map.area_shards, await self._measure_loads(system, measure_s), shows_areas=True)
        _print_moves(shard_map.target_shards, "Unfinished move")

    async def move_areas(self, target_shards: Mapping[int, int]) -> None:
        await self._require_one_release()
        _, _, shard_map = await self._move.read_map()
        if not shard_map.target_shards.items() <= target_shards.items():
            _print_moves(shard_map.target_shards, "Unfinished move")
            raise InvalidInputError(
                "another move is unfinished; first run `gridtwin shards balance` or `shards cancel`"
            )
        await self._move.move_areas(target_shards)
        typer.echo(f"Areas {format_areas(target_shards)} are on shard {next(iter(target_shards.values()))}")

    async def cancel_move(self) -> None:
        await self._require_one_release()
        _, _, shard_map = await self._move.read_map()
        await self._move.move_areas({})
        typer.echo(
            f"Cancelled the move of {len(shard_map.target_shards)} areas"
            if shard_map.target_shards
            else "No move is unfinished"
        )

    async def balance_shards(self, measure_s: float, is_dry_run: bool) -> None:
        await self._require_one_release()
        _, system, shard_map = await self._move.read_map()
        _print_moves(shard_map.target_shards, "Unfinished move")
        if shard_map.target_shards and not is_dry_run:
            await self._move.move_areas(shard_map.target_shards)
        area_shards = [shard_map.target_shards.get(area, shard) for area, shard in enumerate(shard_map.area_shards)]
        loads = await self._measure_loads(system, measure_s)
        self._print_map(system, area_shards, loads)
        if not loads.any():
            typer.echo("No gateway has reported, so the numbers of sensors stand for the loads")
            loads = np.diff(system.gateway_sensor_start[system.partition.gateway_start]).astype(np.float64)
        final_shards = suggest_shards(area_shards, loads, self._assign_workers(system), self._config.reading_shards)
        if final_shards == area_shards:
            typer.echo("No move would improve the balance")
            return
        _print_moves({area: item for area, item in enumerate(final_shards) if item != area_shards[area]}, "Suggested")
        self._print_map(system, final_shards, loads)
        while area_shards != final_shards and not is_dry_run:
            await self._move.move_areas(step := select_step(area_shards, loads, final_shards))
            area_shards = [step.get(area, shard) for area, shard in enumerate(area_shards)]
        typer.echo("Dry run: nothing was changed" if is_dry_run else "The shards are balanced")

    async def _require_one_release(self) -> None:
        await require_one_release(self._config, self._cluster.peers, "change the shard map")

    def _assign_workers(self, system: System) -> list[int]:
        return list(assign_areas(system.partition, max(len(self._config.get_nodes("worker")), 1)).tolist())

    def _print_map(
        self, system: System, area_shards: Sequence[int], loads: FloatArray, shows_areas: bool = False
    ) -> None:
        typer.echo("shard  areas        load/s  share")
        for shard, load in compute_shard_loads(area_shards, loads, self._config.reading_shards).items():
            areas = [area for area, item in enumerate(area_shards) if item == shard]
            row = f"{shard:5}  {len(areas):5}  {load:12,.0f}  {load / max(loads.sum(), 1e-9):5.0%}"
            typer.echo(f"{row}  {format_areas(areas)}".rstrip() if shows_areas else row)
        typer.echo(
            f"Frame requests for each version: {count_frame_requests(area_shards, self._assign_workers(system))}"
        )

    async def _measure_loads(self, system: System, duration_s: float) -> FloatArray:
        """Return the readings per second of each area. A node that fails meanwhile leaves out its share."""
        cluster, gateway_areas = self._cluster, PointCatalog(system).gateways.area
        memberships = await fetch_memberships(cluster.store, self._config)

        async def fetch_counts(node: NodeConfig) -> FloatArray:
            client = cluster.peers.get(node.rpc_address)
            counts = (await client.call(GetReadingCounts(), list[int], REQUEST_TIMEOUT_S))[: len(gateway_areas)]
            return np.bincount(gateway_areas[: len(counts)], counts, system.partition.area_count).astype(np.float64)

        async def measure_node(node: NodeConfig) -> FloatArray:
            try:
                first, start_s = await fetch_counts(node), time.monotonic()
                await asyncio.sleep(duration_s)
                return np.maximum(await fetch_counts(node) - first, 0) / (time.monotonic() - start_s)
            except UnavailableError:
                print_progress(f"{node.name} does not answer; the readings that it receives are not counted")
                return np.zeros(system.partition.area_count)

        nodes = [node for shard in self._config.reading_shards for node in memberships[shard].members]
        return np.asarray(np.sum(await asyncio.gather(*map(measure_node, nodes)), axis=0))


def run_shard_change(config_path: Path, timeout_s: float, operation: Callable[[ShardChange], Awaitable[None]]) -> None:
    async def run_with_newest_nodes(cluster: Connections) -> None:
        await create_editor(cluster).fetch_registry()
        config = merge_nodes(cluster.config, cluster.security.credentials.registry)
        await operation(ShardChange(cluster._replace(config=config), timeout_s))

    run_operation(load_config(config_path), run_with_newest_nodes)
