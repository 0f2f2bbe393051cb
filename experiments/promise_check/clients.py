"""The people of a run: subscribers, plain HTTP pollers, history and what-if users, crews, and those without access."""

import asyncio
import contextlib
import hashlib
import json
import ssl
import time
from collections import defaultdict

import aiohttp
import msgspec
import numpy as np

from gridtwin.client.operator import OperatorClient
from gridtwin.errors import GridtwinError
from gridtwin.model.times import parse_time
from gridtwin.protocol.what_if import Action
from gridtwin.runtime.profile import load_profile

SCREEN_INTERVAL_S = 0.25
PARTIAL_AREAS = [1, 4, 6]


def hash_bytes(content):
    return hashlib.sha256(content).hexdigest()[:24]


class Clients:
    """`record` maps the name of each kind of observation to a list. Times are seconds from the run's start."""

    def __init__(self, field, cluster, start_s):
        self.field, self.cluster, self.start_s = field, cluster, start_s
        self.random, self.record = np.random.default_rng(field.random.integers(1 << 30)), defaultdict(list)
        self.latest = None

    def get_time_s(self):
        return time.time() - self.start_s

    def convert_time_us(self, time_s):
        return round((self.start_s + time_s) * 1e6)

    async def sleep_until(self, time_s):
        await asyncio.sleep(max(time_s - self.get_time_s(), 0))

    def open_client(self, role, node_index=0):
        return OperatorClient(self.cluster.path / f"clients/{role}.toml", first_node_index=node_index)

    def open_session(self):
        context = ssl.create_default_context(cafile=self.cluster.path / "secrets/ca.pem")
        return aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=context), timeout=aiohttp.ClientTimeout(4))

    def get_headers(self, role):
        return {"Authorization": f"Bearer {load_profile(self.cluster.path / f'clients/{role}.toml').credential}"}

    def list_api_urls(self):
        return [f"https://{n['host']}:{n['port'] + 1}" for n in self.cluster.nodes.values() if n["role"] == "api"]

    @contextlib.contextmanager
    def record_errors(self, name):
        try:
            yield
        except GridtwinError as error:
            self.record["errors"].append((self.get_time_s(), name, type(error).__name__, str(error)))

    def pack_update(self, update):
        keyframes = {area: update.keyframes[area].data for area in update.areas}
        deltas = {area: bytes(delta) for area, delta in update.deltas.items()}
        return update.version, update.as_of_us / 1e6 - self.start_s, update.model_hash, keyframes, deltas

    async def follow_versions(self, name, areas):
        async with self.open_client("viewer", bool(areas)) as client, client.subscribe(areas) as updates:
            async for update in updates:
                self.record[name].append((self.get_time_s(), self.pack_update(update)))
                if not areas:
                    self.latest = update

    async def sample_screen(self):
        """Record what a display of the newest update would show, also while no update arrives."""
        while True:
            await asyncio.sleep(SCREEN_INTERVAL_S)
            if (update := self.latest) is not None:
                time_s, stale_areas = self.get_time_s(), update.get_stale_areas()
                positions = [update.get_current_breakers(area)["position"] for area in sorted(update.areas)]
                self.record["screens"].append((time_s, update.version, set(stale_areas), np.concatenate(positions)))

    async def poll_node(self, url_index):
        """Like `curl`: it sends no version, and keeps to one node."""
        async with self.open_session() as session:
            headers = self.get_headers("viewer")
            while True:
                await asyncio.sleep(0.25)
                sent_s, path = self.get_time_s(), "/v1/status" if self.random.random() < 0.9 else "/v1/state?areas=2"
                if url_index >= len(urls := self.list_api_urls()):
                    continue
                with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                    async with session.get(urls[url_index] + path, headers=headers) as response:
                        body = await response.read()
                    self.record["polls"].append((sent_s, self.get_time_s(), path, response.status, body))

    async def query_past_state(self, client, time_s, known_at):
        with self.record_errors(f"past state {time_s=} {known_at=}"):
            time_us = self.convert_time_us(time_s)
            update = await client.get_past_update(time_us, known_at)
            self.record["past_states"].append((self.get_time_s(), time_s, known_at, self.pack_update(update)))
            content = await client.export_past_state(time_us, known_at, [3])
            self.record["answers"].append((("past", time_s, known_at), hash_bytes(content)))

    async def query_history(self):
        async with self.open_client("viewer") as client:
            while True:
                await asyncio.sleep(4)
                if self.latest is not None and self.latest.as_of_us > self.convert_time_us(3):
                    time_s = self.latest.as_of_us / 1e6 - self.start_s - self.random.choice([1, 4, 30]) * 0.99
                    await self.query_past_state(client, round(max(time_s, 3), 3), self.latest.version)

    async def run_what_if(self, client, branch_id, version):
        with self.record_errors(f"what-if {branch_id=} {version=}"):
            job = await client.run_what_if([Action("lose_branch", branch_id)], version=version)
            self.record["what_ifs"].append((branch_id, version, json.loads(msgspec.json.encode(job))))

    async def run_what_ifs(self):
        async with self.open_client("operator") as client:
            while True:
                await asyncio.sleep(6)
                if self.latest is not None:
                    branch_id = int(self.random.integers(self.field.branch_count)) + 1
                    await self.run_what_if(client, branch_id, self.latest.version)

    async def list_overrides(self, client):
        with self.record_errors("list overrides"):
            sent_s, items = self.get_time_s(), await client.list_overrides()
            self.record["override_lists"].append((sent_s, self.get_time_s(), {item.reason for item in items}))

    async def file_crew_reports(self):
        """Most are true and concern a faulty gateway. The others call a loaded branch open while its meters report."""
        field, used = self.field, set()
        flows_mw = np.abs(field.signals[0, 4 * field.bus_count : field.cell_count : 4])
        async with self.open_client("operator", 1) as client, self.open_client("viewer") as viewer:
            while True:
                await asyncio.sleep(4)
                time_s = self.get_time_s()
                faulty = [g for g in range(field.gateway_count) if field.get_gateway_fault(g, time_s)]
                is_quiet = not any(f.start_s - 5 < time_s < f.end_s + 2 for f in field.gateway_faults)
                is_false, gateways = is_quiet and self.random.random() < 0.5, field.bus_gateways[field.ends[:, 0]]
                excluded = used | {branch for at_s, branch, _ in field.operations if -20 < at_s - time_s < 60}
                is_candidate = (flows_mw > 30) & (np.isin(gateways, faulty) | (not faulty))
                used.add(branch := int(self.random.choice(list(set(np.flatnonzero(is_candidate)) - excluded or {0}))))
                is_closed = field.signals[field.find_state(time_s), field.cell_count + 2 * branch] == 2
                position, name = "closed" if is_closed != is_false else "open", f"cb-{2 * branch}"
                report = {"breaker": 2 * branch, "reason": f"report {len(used)} at {time_s:.0f}", "sent_s": time_s}
                self.record["crew_reports"].append(report)
                with self.record_errors(f"crew report {name}"):
                    info = await client.report_breaker(name, position, reason=report["reason"], duration_s=20)
                    expiry_s = parse_time(info.expires_at) / 1e6 - self.start_s
                    report |= {"acknowledged_s": self.get_time_s(), "expiry_s": expiry_s, "is_false": is_false}
                    await self.list_overrides(viewer)
                    if self.random.random() < 0.5:
                        await asyncio.sleep(2)
                        report["withdrawal_sent_s"] = self.get_time_s()
                        await client.withdraw_override("breaker_position", name, reason="withdrawn")
                        report["withdrawn_s"] = self.get_time_s()
                        await self.list_overrides(viewer)

    async def probe_access(self):
        override = {"kind": "suppression", "sensor_id": "cb-0", "reason": "forbidden", "duration_s": 5}
        requests = [
            (None, "GET", "/v1/state", None),
            ("viewer", "POST", "/v1/overrides", override),
            ("viewer", "POST", "/v1/what-ifs", {"actions": [{"type": "lose_branch", "id": 1}]}),
            ("operator", "GET", "/v1/audit", None),
            ("leaver", "GET", "/v1/status", None),
            ("leaver", "GET", "/v1/model", None),
        ]
        async with self.open_session() as session:
            while True:
                await asyncio.sleep(0.4)
                role, method, path, body = requests[self.random.integers(len(requests))]
                url, sent_s = self.random.choice(self.list_api_urls()), self.get_time_s()
                headers = self.get_headers(role) if role else {}
                with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                    async with session.request(method, url + path, headers=headers, json=body) as response:
                        self.record["accesses"].append((sent_s, role, method, path, response.status))

    def start_clients(self):
        coroutines = [self.follow_versions("versions", None), self.follow_versions("partial_versions", PARTIAL_AREAS)]
        coroutines += [self.sample_screen(), self.query_history(), self.run_what_ifs(), self.file_crew_reports()]
        return [
            asyncio.create_task(item) for item in (*coroutines, self.probe_access(), *map(self.poll_node, range(3)))
        ]

    async def query_final_states(self, conflict_times_s):
        """Query times shortly after operations, in gateway faults and at conflicts, as known at the end."""
        field, random = self.field, self.random
        times_s = [item[0] + 1.5 for item in field.operations]
        times_s = random.choice(times_s, min(len(times_s), 30), replace=False).tolist()
        times_s += [random.uniform(fault.start_s, fault.end_s) for fault in field.gateway_faults]
        times_s += [time_s + 0.02 for time_s in conflict_times_s[:6]]
        async with self.open_client("viewer") as client:
            self.record["final_version"] = known_at = (await client.get_status()).version
            for start in range(0, len(times_s), 3):
                batch = times_s[start : start + 3]
                await asyncio.gather(*(self.query_past_state(client, round(time_s, 3), known_at) for time_s in batch))

    async def repeat_queries(self):
        record = self.record
        async with self.open_client("operator", 1) as client:
            for _, time_s, known_at, _ in list(record["past_states"]):
                await self.query_past_state(client, time_s, known_at)
            for branch_id, version, _ in list(record["what_ifs"]):
                await self.run_what_if(client, branch_id, version)
            versions = record["versions"]
            gap_starts = np.flatnonzero(np.diff([item[0] for item in versions]) > 0.8).tolist()
            for index in sorted({*gap_starts, *range(0, len(versions), 15)}):
                version = versions[index][1][0]
                with self.record_errors(f"reread {version=}"):
                    update = await client.get_update(version=version)
                    record["rereads"].append(self.pack_update(update))
                    record["rereads"].append(self.pack_update(await client.get_past_update(update.as_of_us, version)))

    async def read_back_state(self):
        record, end_us = self.record, self.convert_time_us(self.field.duration_s + 30)
        async with self.open_client("administrator") as client:
            hashes = {item[1][2] for item in record["versions"]}
            record["models"] = {model_hash: await client.get_model(model_hash) for model_hash in hashes}
            record["sensor_keys"] = {}
            for name in (f"gw-{gateway}" for gateway in range(self.field.gateway_count)):
                for model_hash in hashes:
                    sensors = await client.request_json(
                        "GET", "/v1/sensors", {"gateway_id": name, "model_hash": model_hash}
                    )
                    record["sensor_keys"] |= {item["sensor_key"]: item["sensor_id"] for item in sensors}
                with self.record_errors(f"readings of {name}"):
                    record["stored"].append(
                        await client.read_readings(self.convert_time_us(-30), end_us, gateway_id=name)
                    )
            with self.record_errors("audit"):
                record["audit"] = [item.body for item in await client.list_audit_records(1000, name="operator")]
            with self.record_errors("events"):
                events = await client.list_breaker_events(self.convert_time_us(0), limit=2000)
                record["events"] = json.loads(msgspec.json.encode(events))["events"]
