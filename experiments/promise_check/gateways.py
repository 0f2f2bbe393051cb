"""One process with several gateways. It appends what they send, and every response, to a file that survives a kill.

In the mode `direct` they call `report`, and a delay affects only analog readings. In `encoded` they call
`submit_encoded`, and a delay affects whole flushes. In `proxied` they call `report`, and a proxy delays the uplink.
"""

import asyncio
import contextlib
import os
import pickle
import sys
import time
from collections import deque
from pathlib import Path

import numpy as np

from gridtwin.client.gateway import GatewayClient
from gridtwin.runtime.config import Address
from gridtwin.runtime.profile import load_gateway_profiles

PROCESS_COUNT = 3
TICK_S = 0.1
SCAN_TICK_COUNT = 10
REPETITION_TICK_COUNT = 80
CONFLICT_OFFSET = 50.0
WIRE_DTYPE = np.dtype([("wire_index", "<u2"), ("value", "<f4"), ("stamp", "<u4")])


class Gateway:
    def __init__(self, field, index, mode, start_s, record_file):
        self.field, self.index, self.mode, self.start_s, self.record_file = field, index, mode, start_s, record_file
        self.random = np.random.default_rng([index, os.getpid()])
        self.rows = {item.id: row for row, item in enumerate(field.sensors) if item.gateway == index}
        self.queue, self.sent, self.table_size, self.is_silent, self.tick_s = deque(), [], 0, False, time.time()
        self.servers = []

    def write_record(self, kind, *values):
        self.record_file.write(pickle.dumps((kind, time.time() - self.start_s, self.index, *values)))

    def load_table(self):
        self.ids = self.client.sensor_ids
        if len(self.ids) != self.table_size:
            self.table_size, self.table = len(self.ids), np.array([self.rows[name] for name in self.ids])
            sensors = [self.field.sensors[row] for row in self.table]
            self.signals, self.sigmas = np.array([s.signal for s in sensors]), np.array([s.sigma for s in sensors])
            self.phases = self.random.integers(SCAN_TICK_COUNT, size=len(sensors))
            self.forget_values()

    def forget_values(self):
        self.last_values = np.full(self.table_size, np.inf)

    def record_acknowledgement(self, batch):
        self.load_table()
        rows = np.frombuffer(batch.body, WIRE_DTYPE)
        rows = rows[(rows["wire_index"] < self.table_size) & np.isfinite(rows["value"])]
        times_us = batch.base_time_us + (rows["stamp"] >> 8).astype(np.int64)
        readings = self.table[rows["wire_index"]], times_us, rows["value"], rows["stamp"] & 255
        self.write_record("acknowledged", *readings, batch.reported_from_us, batch.reported_until_us)

    def get_delay_s(self):
        time_s = time.time() - self.start_s
        fault = self.field.get_gateway_fault(self.index, time_s)
        if fault is None or fault.kind == "silence":
            return 0
        return fault.delays_s[self.index] * (min((time_s - fault.start_s) / 4, 1) if fault.kind == "ramp" else 1)

    async def forward_bytes(self, reader, writer, is_delayed):
        queue = asyncio.Queue()

        async def write_chunks():
            while (item := await queue.get())[1]:
                while time.time() < item[0] + is_delayed * self.get_delay_s():
                    await asyncio.sleep(0.02)
                writer.write(item[1])
            writer.close()

        task = asyncio.create_task(write_chunks())
        with contextlib.suppress(OSError):
            while chunk := await reader.read(65536):
                queue.put_nowait((time.time(), chunk))
        queue.put_nowait((0, b""))
        await task

    async def start_proxy(self, host, port):
        async def serve_connection(reader, writer):
            try:
                node_reader, node_writer = await asyncio.open_connection(host, port)
            except OSError:
                writer.close()
                return
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.gather(
                    self.forward_bytes(reader, node_writer, True), self.forward_bytes(node_reader, writer, False)
                )

        self.servers.append(await asyncio.start_server(serve_connection, host, 0))
        return Address(host, self.servers[-1].sockets[0].getsockname()[1])

    async def open_client(self, directory):
        name = f"gw-{self.index}"
        profile = load_gateway_profiles(directory / "grid/clients/gateways.toml")[name]
        addresses = profile.addresses
        if self.mode == "proxied":
            addresses = [await self.start_proxy(address.host, address.port) for address in addresses]
        self.client = GatewayClient(
            name,
            profile.credential,
            addresses,
            ssl_context=profile.get_ssl_context,
            spool_directory=directory / "spool" / name,
            flush_interval_s=None if self.mode == "encoded" else TICK_S,
            on_acknowledged=self.record_acknowledgement,
            on_refused=lambda _, refusal: self.write_record("refused", refusal.cause, refusal.retry_after_ms),
            on_rejected=lambda _, item: self.write_record("rejected", item.message, item.is_whole_batch),
            on_gap=self.forget_values,
        )
        await self.client.__aenter__()

    def send_readings(self, indices, values, time_us, is_claim=False):
        self.write_record("sent", self.table[indices], np.full(len(indices), time_us), values, is_claim * time_us)
        if self.mode != "encoded":
            for index, value in zip(indices.tolist(), values.tolist(), strict=True):
                position = "closed" if value == 2 else "open"
                self.client.report(self.ids[index], value if self.sigmas[index] else position, time_us)
            return
        rows = np.zeros(len(indices), WIRE_DTYPE)
        rows["wire_index"], rows["value"] = indices, values
        if self.random.random() < 0.005:
            rows = np.insert(rows, len(rows) // 2, (60_000, 1.0, 0))
            self.write_record("invalid")
        self.client.submit_encoded(rows.tobytes(), time_us, is_claim * time_us)

    def sample_sensors(self, tick):
        self.load_table()
        now_s = time.time()
        was_paused, self.tick_s, time_us = now_s - self.tick_s > 2, now_s, int(now_s * 1e6)
        is_silent = getattr(self.field.get_gateway_fault(self.index, now_s - self.start_s), "kind", "") == "silence"
        if is_silent != self.is_silent:
            self.is_silent = is_silent
            self.client.disconnect() if is_silent else self.client.start()
        if was_paused:
            self.forget_values()
        truth, is_analog = (
            self.field.signals[self.field.find_state(now_s - self.start_s), self.signals],
            self.sigmas > 0,
        )
        is_due = (np.abs(truth - self.last_values) > 3 * self.sigmas) | is_analog & (
            self.phases == tick % SCAN_TICK_COUNT
        )
        if self.mode == "encoded" and (tick + self.index) % REPETITION_TICK_COUNT == 0:
            is_due |= ~is_analog
        indices = np.flatnonzero(is_due)
        self.last_values[indices] = truth[indices]
        values = (truth[indices] + self.random.normal(size=len(indices)) * self.sigmas[indices]).astype(np.float32)
        self.sent.append((indices, values, time_us))
        if self.mode == "direct":
            is_status = ~is_analog[indices]
            self.send_readings(indices[is_status], values[is_status], time_us, True)
            indices, values = indices[~is_status], values[~is_status]
        self.queue.append((indices, values, time_us, was_paused))
        self.send_queued(now_s - (self.mode != "proxied") * self.get_delay_s())
        if self.random.random() < 0.01 and len(self.sent) > 60:
            self.resend_readings()

    def send_queued(self, until_s):
        while self.queue and self.queue[0][2] <= until_s * 1e6 + 1:
            indices, values, time_us, was_paused = self.queue.popleft()
            if was_paused and self.mode == "encoded":
                self.client.report_gap(time_us - 1)
            self.send_readings(indices, values, time_us, self.mode != "direct")

    def resend_readings(self):
        """Send a flush of at least 6 s ago again; sometimes only one power of it, with another value."""
        indices, values, time_us = self.sent[self.random.integers(len(self.sent) - 60)]
        powers = np.flatnonzero(self.sigmas[indices] > 0.1)
        if len(powers) and self.random.random() < 0.1:
            indices, values = indices[powers[:1]], values[powers[:1]] + np.float32(CONFLICT_OFFSET)
        if len(indices):
            self.send_readings(indices, values, time_us)


async def run_gateways(directory, process_index, mode, start_s):
    field = pickle.loads((directory / "field.pickle").read_bytes())
    with (directory / f"gateways-{process_index}-{os.getpid()}.record").open("wb", buffering=0) as record_file:
        indices = range(process_index, field.gateway_count, PROCESS_COUNT)
        gateways = [Gateway(field, index, mode, start_s, record_file) for index in indices]
        await asyncio.gather(*(gateway.open_client(directory) for gateway in gateways))
        tick = 0
        while time.time() < start_s + field.duration_s:
            for gateway in gateways:
                gateway.sample_sensors(tick)
            tick += 1
            await asyncio.sleep(TICK_S - (time.time() + 0.03 * process_index) % TICK_S)
        for gateway in gateways:
            gateway.send_queued(np.inf)
        await asyncio.gather(*(gateway.client.drain(90) for gateway in gateways))
        await asyncio.gather(*(gateway.client.close() for gateway in gateways))


if __name__ == "__main__":
    asyncio.run(run_gateways(Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3], float(sys.argv[4])))
