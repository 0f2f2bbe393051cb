"""Records what clients send and get back on a local cluster while nodes fail, the model changes and readings are late.

python -m experiments.independent_check.record_revisions --seed 9000 --output record.pickle
python -m experiments.independent_check.check_revisions record.pickle
"""

import argparse
import asyncio
import hashlib
import multiprocessing
import pickle
import sys
import tempfile
import time
from itertools import pairwise
from pathlib import Path

import numpy as np

from experiments.independent_check.audit import Audit
from experiments.independent_check.episodes import LATE_DELAY_S, EpisodeField, send_readings
from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.initialization import initialize_cluster
from gridtwin.cluster.layout import Layout
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.errors import GridtwinError
from gridtwin.model.assembly import build_system
from gridtwin.model.state import concatenate_states
from gridtwin.model.storage import save_system
from gridtwin.model.times import parse_time
from gridtwin.protocol.what_if import Action
from gridtwin.verification.model_edits import EditedModel

LAYOUT = Layout(shard_count=2, worker_count=3, whatif_count=2, metadata="etcd")
FAULT_INTERVAL_S = 4.0
VERSION_GAPS = ((0.25, 7.0), (0.6, 3.0))
"""The share of the run at which both sequencers are paused, and the duration in seconds."""
MODEL_CHANGE_SHARES = (0.4, 0.7)


def decode_update(update):
    return concatenate_states([update.get_state(area) for area in sorted(update.areas)])


def run_sender(*arguments):
    asyncio.run(send_readings(*arguments))


class Recorder:
    def __init__(self, field, supervisor, directory, start_us):
        self.field, self.supervisor, self.directory, self.start_us = field, supervisor, directory, start_us
        self.random = np.random.default_rng(field.random.integers(1 << 30))
        self.versions, self.past_states, self.faults, self.violations, self.what_ifs = [], [], [], [], []
        self.models, self.digests, self.failed_queries = {}, {}, []

    def get_time_s(self):
        return time.time() - self.start_us / 1e6

    async def sleep_until(self, time_s):
        await asyncio.sleep(max(time_s - self.get_time_s(), 0))

    def open_client(self, role, node_index=0):
        return OperatorClient(self.directory / f"clients/{role}.toml", first_node_index=node_index)

    async def record_versions(self):
        async with self.open_client("viewer") as client, client.subscribe() as updates:
            async for update in updates:
                self.versions.append((self.get_time_s(), update))

    async def inject_fault(self, action, names, duration_s):
        self.faults.append((round(self.get_time_s(), 1), action, names, round(duration_s, 1)))
        supervisor = self.supervisor
        begin, end = {
            "pause": (supervisor.pause_node, supervisor.resume_node),
            "kill": (lambda name: supervisor.kill_node(name, restart=False), supervisor.start_node),
            "restart": (supervisor.stop_node, supervisor.start_node),
        }[action]
        await asyncio.gather(*(asyncio.to_thread(begin, name) for name in names))
        await asyncio.sleep(duration_s)
        await asyncio.gather(*(asyncio.to_thread(end, name) for name in names))

    async def inject_faults(self):
        gaps, nodes = list(VERSION_GAPS), self.supervisor.nodes
        roles = ["worker", "worker", "log", "log", "sequencer", "history", "api", "etcd", "whatif"]
        for time_s in np.arange(6, self.field.duration_s - 8, FAULT_INTERVAL_S):
            if time_s < self.get_time_s():
                continue
            await self.sleep_until(time_s)
            if gaps and time_s >= gaps[0][0] * self.field.duration_s:
                names = [node.name for node in nodes if node.role == "sequencer"]
                await self.inject_fault("pause", names, gaps.pop(0)[1])
                continue
            role, action = self.random.choice(roles), str(self.random.choice(["kill", "pause", "restart"]))
            name = str(self.random.choice([node.name for node in nodes if node.role == role]))
            await self.inject_fault(action, [name], self.random.uniform(0.5, 2.0))

    async def change_models(self):
        """The first change shifts every row and adds sensors; the second undoes it."""
        system = self.field.system
        first, bus_id = EditedModel(system.grid, system.sensors), int(system.grid.buses.id[0])
        edited = first.add_bus(999_999, bus_id).add_open_line(999_999, 999_999, bus_id)
        edited = edited.copy_sensors((np.arange(len(system.sensors)) % 500 == 0) & ~self.field.is_status)
        for share, model in zip(MODEL_CHANGE_SHARES, (edited, first), strict=True):
            path = self.directory / f"model-{share}"
            await asyncio.to_thread(lambda m=model, p=path: save_system(build_system(m.grid, m.sensors, 1), p))
            await self.sleep_until(share * self.field.duration_s - 3)
            command = ["-m", "gridtwin", "model", "apply", self.supervisor.config_path, "--model", path]
            process = await asyncio.create_subprocess_exec(
                sys.executable, *command, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.STDOUT
            )
            output = (await process.communicate())[0].decode()
            if process.returncode:
                self.violations.append(f"P13: model apply failed: {output[-300:]}")

    async def query_past_state(self, client, tag, time_s, known_at=None):
        time_us, known_at = self.start_us + round(time_s * 1e6), known_at or self.versions[-1][1].version
        sent_s = self.get_time_s()
        try:
            update = await client.get_past_update(time_us, known_at)
            duration_s, content = self.get_time_s() - sent_s, await client.export_past_state(time_us, known_at, [1])
        except GridtwinError as error:
            self.failed_queries.append((tag, time_s, known_at, repr(error)))
            return
        if (update.version, update.as_of_us) != (known_at, time_us):
            self.violations.append(f"P4: the past state of {time_s=} and {known_at=} names another time or version")
        self.digests[time_us, known_at] = hashlib.sha256(content).digest(), update.deltas
        self.past_states.append((tag, time_s, known_at, duration_s, update.model_hash, decode_update(update)))

    async def query_episode(self, client, index):
        episode = self.field.episodes[index]
        time_s = episode.start_s + min(1.5, (episode.end_s - episode.start_s) / 2)
        for tag, due_s in (("early", time_s + self.random.uniform(0, 2)), ("late", time_s + LATE_DELAY_S + 4)):
            while not self.versions or self.versions[-1][1].as_of_us < self.start_us + due_s * 1e6:
                await asyncio.sleep(0.1)
                if self.get_time_s() > self.field.duration_s:
                    return
            await self.query_past_state(client, (tag, index), time_s)

    async def run_what_ifs(self, client):
        for time_s in np.arange(10, self.field.duration_s - 5, 8):
            await self.sleep_until(time_s)
            branch = self.random.choice(self.field.episodes).branch
            actions = [Action("lose_branch", int(self.field.system.grid.branches.id[branch]))]
            version = self.versions[-1][1].version
            try:
                job = await client.run_what_if(actions, version=version)
            except GridtwinError as error:
                self.failed_queries.append(("what-if", time_s, version, repr(error)))
                continue
            if job.version != version:
                self.violations.append(f"P10: the what-if of {version=} names version={job.version}")
            self.what_ifs.append(job)

    async def query_final_states(self, client):
        """Every episode as known at the end, and the times around each model change and in each version gap."""
        queries = [
            (("final", index), item.start_s + 0.7 * (item.end_s - item.start_s))
            for index, item in enumerate(self.field.episodes)
        ]
        for (_, first), (_, second) in pairwise(self.versions):
            start_s, end_s = ((item.as_of_us - self.start_us) / 1e6 for item in (first, second))
            if first.model_hash != second.model_hash:
                times_s = [start_s - 1, start_s - 0.01, (start_s + end_s) / 2, end_s + 0.001, end_s + 0.5, end_s + 2]
                queries += [(("model", None), time_s) for time_s in times_s]
            elif end_s - start_s > 1.5 and start_s > 0:
                queries += [(("gap", None), time_s) for time_s in np.arange(start_s + 0.6, end_s, 0.9)]
        queries += [(("random", None), time_s) for time_s in self.random.uniform(3, self.field.duration_s - 2, 20)]
        for start in range(0, len(queries), 2):
            await asyncio.gather(*(self.query_past_state(client, *query) for query in queries[start : start + 2]))

    async def repeat_queries(self, client):
        for (time_us, known_at), (digest, deltas) in self.digests.items():
            content = await client.export_past_state(time_us, known_at, [1])
            update = await client.get_past_update(time_us, known_at)
            if hashlib.sha256(content).digest() != digest or update.deltas != deltas:
                self.violations.append(f"P8: the past state of {time_us=} and {known_at=} has changed")
        for _, seen in self.versions[:: max(len(self.versions) // 40, 1)]:
            update = await client.get_past_update(seen.as_of_us, seen.version)
            if (update.deltas, update.model_hash) != (seen.deltas, seen.model_hash):
                self.violations.append(f"P8: version={seen.version} is not what the subscriber saw")
        for job in self.what_ifs:
            if (await client.run_what_if(job.actions, version=job.version)).result != job.result:
                self.violations.append(f"P10: the what-if of version={job.version} has another result")

    async def read_back_readings(self, client, readings):
        sensors, end_us = self.field.system.sensors, self.start_us + round(self.field.duration_s * 1e6)
        gateways = sensors.gateway_index[readings[:, 1].astype(int)]
        for gateway, name in enumerate(sensors.gateway_id.astype(str).tolist()):
            stored = await client.read_readings(self.start_us, end_us, gateway_id=name)
            rows = [stored["sensor_index"], stored["event_time_us"] - self.start_us, stored["value"]]
            actual = set(map(tuple, np.column_stack(rows).astype(float).tolist()))
            expected = set(map(tuple, readings[gateways == gateway, 1:].tolist()))
            if missing := expected - actual:
                self.violations.append(f"P1: gateway {name} lacks {len(missing)} readings, such as {min(missing)}")
            # GatewayClient repeats the positions by itself.
            if len(actual) < len(stored) or any(not self.field.is_status[int(row[0])] for row in actual - expected):
                self.violations.append(f"P2: gateway {name} has readings that were not sent, or has one twice")

    async def record_run(self, readings, sender):
        field, start_s = self.field, self.start_us / 1e6
        subscriber = asyncio.create_task(self.record_versions())
        async with self.open_client("operator") as client, self.open_client("viewer") as viewer:
            audit = Audit(viewer, field.system.partition.area_count, start_s, start_s + field.duration_s)
            auditor = asyncio.create_task(audit.run())
            queries = [self.query_episode(client, index) for index in range(len(field.episodes))]
            await asyncio.gather(self.inject_faults(), self.change_models(), self.run_what_ifs(client), *queries)
            await asyncio.to_thread(sender.join)
            subscriber.cancel()
            if sender.exitcode:
                self.violations.append("P3: the gateways' readings were not all acknowledged")
            await self.query_final_states(client)
            audit_report = await auditor
        await self.inject_fault("kill", [node.name for node in self.supervisor.nodes], 0.5)
        await asyncio.to_thread(self.supervisor.wait_until_ready)
        async with self.open_client("administrator", 1) as client:
            await asyncio.gather(self.repeat_queries(client), self.read_back_readings(client, readings))
            for model_hash in {update.model_hash for _, update in self.versions}:
                self.models[model_hash] = await client.get_model(model_hash)
            for _, time_s, known_at, _, model_hash, _ in self.past_states:
                if parse_time((await client.get_version(known_at)).as_of) < self.start_us + time_s * 1e6 - 1:
                    self.violations.append(f"P8: {time_s=} is after the as-of time of {known_at=}")
                self.models[model_hash] = await client.get_model(model_hash)
        versions = [
            (received_s, item.version, (item.as_of_us - self.start_us) / 1e6, item.model_hash, decode_update(item))
            for received_s, item in self.versions
        ]
        names = ("field", "start_us", "past_states", "faults", "violations", "models", "failed_queries")
        counts = {"reading_count": len(readings), "what_if_count": len(self.what_ifs)}
        return {name: getattr(self, name) for name in names} | counts | {"versions": versions, "audit": audit_report}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--case", default="case_ACTIVSg2000")
    parser.add_argument("--area-count", type=int, default=30)
    parser.add_argument("--seed", type=int, required=True, help="an odd one has three sensors for each quantity")
    parser.add_argument("--duration-s", type=float, default=90)
    parser.add_argument("--output", type=Path, required=True)
    arguments = parser.parse_args()
    field = EpisodeField(arguments.case, arguments.area_count, arguments.seed, arguments.duration_s)
    readings = field.list_readings()
    with tempfile.TemporaryDirectory(dir=arguments.output.parent) as name:
        directory = Path(name)
        with Supervisor(initialize_cluster(directory, field.system, LAYOUT)) as supervisor:
            supervisor.wait_until_ready()
            start_us = round((time.time() + 6) * 1e6)
            context = multiprocessing.get_context("spawn")
            sender = context.Process(target=run_sender, args=(field, readings, directory, start_us), daemon=True)
            sender.start()
            record = asyncio.run(Recorder(field, supervisor, directory, start_us).record_run(readings, sender))
            record["errors"] = [
                f"{node.name}: {line}"
                for node in supervisor.nodes
                for line in supervisor.get_log_path(node.name).read_text().splitlines()
                if "Traceback" in line
            ]
    arguments.output.write_bytes(pickle.dumps(record))


if __name__ == "__main__":
    main()
