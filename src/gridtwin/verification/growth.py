"""Grows a scenario's cluster by shards and workers, and shrinks it by a host, with the administrator's commands.

The other checks cover the readings and the versions meanwhile. This one checks that earlier answers keep their bytes.
"""

import asyncio
import contextlib
import itertools
import re
import sys
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.kernels import ProgressCallback
from gridtwin.cluster.node_list import REMOVAL_DELAY_S
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.errors import GridtwinError
from gridtwin.model.times import get_system_time_us
from gridtwin.runtime.config_file import load_config
from gridtwin.runtime.launcher import bind_to_parent
from gridtwin.runtime.security import Security
from gridtwin.simulator.simulation import Simulation
from gridtwin.verification.clock import sleep_until
from gridtwin.verification.model_changes import ModelChanger

MOVE_STEPS = ("Stored model", "is active", "Step 2", "Step 3", "Stored model")
"""The lines of output at which successive runs of `shards balance` are killed."""
POLL_INTERVAL_S = 0.2
MEASURE_OPTIONS = ("--measure-s", "2")


def list_hosts(count: int) -> list[str]:
    return [f"127.0.0.{number}" for number in range(1, count + 1)]


class LoopbackSupervisor(Supervisor):
    """Runs the nodes of every host of a cluster whose hosts are addresses of this machine."""

    def __init__(
        self, config_path: Path, report_progress: ProgressCallback, prefixes: Mapping[str, Sequence[str]]
    ) -> None:
        super().__init__(
            config_path, load_config(config_path).nodes[0].host, report_progress, command_prefixes=prefixes
        )
        self.security = Security.from_config(self.config)
        self._add_nodes([node for node in self.config.nodes if node.host != self.host])

    def start_added_nodes(self) -> None:
        self.config = load_config(self.config_path)
        known_names = {node.name for node in self.nodes}
        self._add_nodes(nodes := [node for node in self.config.nodes if node.name not in known_names])
        self.processes.start([node.name for node in nodes])


class ClusterGrower(ModelChanger):
    def __init__(self, simulation: Simulation, supervisor: LoopbackSupervisor, directory: Path) -> None:
        assert simulation.scenario.growth is not None
        super().__init__(simulation, supervisor.config_path, [])
        self._spec, self._supervisor, self._directory = simulation.scenario.growth, supervisor, directory
        self._area = 0
        """One that moves."""

    async def _apply_changes(self, client: OperatorClient) -> None:
        spec, hosts = self._spec, list_hosts(self._spec.host_count + 1)
        await sleep_until(self._simulation.measurement_start_us + round(spec.start_s * 1e6))
        if spec.added_worker_count:
            options = "--workers", str(spec.added_worker_count), "--output", str(self._directory / "added-host")
            with self._measure_step("workers"):
                await self._run_command("cluster", "add-host", hosts[-1], *options)
                await self._start_added_nodes()
        with self._measure_step("shards"):
            await self._run_command("shards", "add", "--count", str(spec.added_shard_count))
            await self._start_added_nodes()
        plan = await self._run_command("shards", "balance", "--dry-run", *MEASURE_OPTIONS)
        if (match := re.search(r"Suggested: --areas (\d+)", plan)) is None:
            raise GridtwinError(f"no move to the added shards was suggested: {plan}")
        self._area = int(match[1])
        await self._record_answers(client, self._area)
        if spec.kills_at_each_step:
            await self._kill_at_each_step(client)
        with self._measure_step("balance"):
            output = await self._run_command("shards", "balance", *MEASURE_OPTIONS)
        for size_mb, duration_s in re.findall(r"Copied (\S+) MB in (\S+) s", output):
            self._findings.add_sum("growth_backfill_mb", float(size_mb))
            self._findings.add_sum("growth_backfill_s", float(duration_s))
        await self._record_answers(client, self._area)
        if spec.removes_host:
            with self._measure_step("removal"):
                stopping = asyncio.create_task(self._stop_removed_nodes(hosts[0]))
                await self._run_command("cluster", "remove-host", hosts[0])
                await stopping

    async def _stop_removed_nodes(self, host: str) -> None:
        """They share the administrator's file, in which they would not find themselves at their next start."""
        while any(node.host == host for node in load_config(self._config_path).nodes):
            await asyncio.sleep(POLL_INTERVAL_S)
        await asyncio.sleep(REMOVAL_DELAY_S)
        names = [node.name for node in self._supervisor.nodes if node.host == host]
        await asyncio.to_thread(self._supervisor.processes.stop, names)

    async def _kill_at_each_step(self, client: OperatorClient) -> None:
        """With the command, one replica of a source and one of a target are killed, and start again."""
        config = self._supervisor.config
        for index, line in enumerate(MOVE_STEPS):
            await self._run_command("shards", "balance", *MEASURE_OPTIONS, last_line=line)
            for shard in (index % config.initial_shard_count, config.added_shards[index % len(config.added_shards)]):
                await asyncio.to_thread(self._supervisor.kill_node, f"log-{shard}-{index % 3}")
                self._findings.add_sum("node_fault_count", 1)
            await self._record_answers(client, self._area)
            await asyncio.to_thread(self._supervisor.wait_until_ready)

    async def _start_added_nodes(self) -> None:
        await asyncio.to_thread(self._supervisor.start_added_nodes)
        await asyncio.to_thread(self._supervisor.wait_until_ready)

    @contextlib.contextmanager
    def _measure_step(self, name: str) -> Iterator[None]:
        simulation, start_us = self._simulation, get_system_time_us()
        yield
        end_us = get_system_time_us()
        self._findings.add_maximum(f"growth_{name}_start_s", (start_us - simulation.measurement_start_us) / 1e6)
        self._findings.add_maximum(f"growth_{name}_s", (end_us - start_us) / 1e6)
        self._findings.add_sum("growth_steps_after_traffic_count", end_us > simulation.end_us)

    async def _run_command(self, group: str, name: str, *arguments: str, last_line: str | None = None) -> str:
        """Return its output. With `last_line`, kill it once it has printed that."""
        command = [sys.executable, "-P", "-m", "gridtwin", group, name, str(self._config_path), *arguments]
        process = await asyncio.create_subprocess_exec(
            *bind_to_parent(command), stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.STDOUT
        )
        assert process.stdout is not None
        output = ""
        async for line in process.stdout:
            output += line.decode()
            if last_line is not None and last_line in line.decode():
                with contextlib.suppress(ProcessLookupError):
                    process.kill()
                await process.wait()
                return output
        if await process.wait() or last_line is not None:
            raise GridtwinError(f"`{group} {name}` has exited with status {process.returncode}: {output[-300:]}")
        return output

    async def _check_activations(self, client: OperatorClient) -> None:
        """A move changes nothing that a client reads of a model."""
        hashes = [self._simulation.system.content_hash, *(model_hash for _, _, model_hash in self._boundaries)]
        for before, after in itertools.pairwise([await client.get_model(model_hash) for model_hash in hashes]):
            if (before.buses, before.gateway_ids) != (after.buses, after.gateway_ids):
                self._findings.add_violation("P13", "a move of areas has changed the model's buses or gateways")
        self._findings.add_sum("model_change_count", len(self._boundaries))
