"""Measure `gridtwin gateway run` from the devices' sockets to acknowledged batches, against real log nodes.

Usage: python benchmarks/measure_field_gateway.py PROTOCOL [--devices N] [--gateways N] [--points N] [--rate N]

The gateway runs in this process, the devices in another, and the cluster without its workers. Each device sends all of
its points in turn, at a steady rate; 10% of them are on-change breakers. The DNP3 outstations are opendnp3's, and are
polled. The result is one JSON object.
"""

import argparse
import asyncio
import cProfile
import json
import multiprocessing
import os
import pstats
import struct
import tempfile
import time
from binascii import crc_hqx
from pathlib import Path

from gridtwin.runtime.process import configure_environment

configure_environment()

import numpy as np  # noqa: E402
import psutil  # noqa: E402
import structlog  # noqa: E402
import uvloop  # noqa: E402

from gridtwin.cluster.initialization import get_profile_path, initialize_cluster  # noqa: E402
from gridtwin.cluster.layout import Layout  # noqa: E402
from gridtwin.cluster.supervisor import Supervisor  # noqa: E402
from gridtwin.connectors.rules import OUTCOMES  # noqa: E402
from gridtwin.connectors.samples import SAMPLES  # noqa: E402
from gridtwin.connectors.service import load_service  # noqa: E402
from gridtwin.connectors.warmup import warm_up_kernels  # noqa: E402
from gridtwin.model.assembly import build_system  # noqa: E402
from gridtwin.model.sensors import SensorKind, Sensors  # noqa: E402
from gridtwin.model.times import get_system_time_us  # noqa: E402
from gridtwin.runtime.process import freeze_heap, raise_open_file_limit  # noqa: E402
from gridtwin.simulator.outstation import POINT_DTYPE, Outstation, encode_asdus  # noqa: E402
from gridtwin.simulator.synthetic import create_synthetic_grid  # noqa: E402

FIRST_PORT = 24000
BREAKER_SHARE = 0.1


def count_points(options):
    """Return the numbers of analog values, which are even, and of breakers of one device."""
    count = options.points // options.devices
    analog_count = round(count * (1 - BREAKER_SHARE) / 2) * 2
    return analog_count, count - analog_count


def list_addresses(options):
    analog_count, breaker_count = count_points(options)
    if options.protocol == "iec104":
        return [str(index + 1) for index in range(analog_count + breaker_count)]
    if options.protocol == "dnp3":
        return [*(f"analog:{i}" for i in range(analog_count)), *(f"double:{i}" for i in range(breaker_count))]
    phasors = [f"{part}:P{index}" for index in range(analog_count // 2) for part in ("magnitude", "angle")]
    return [*phasors, *(f"digital:D{index}" for index in range(breaker_count))]


def create_files(options, directory):
    """Return the paths of the cluster's and the gateway's configuration."""
    addresses, (analog_count, _) = list_addresses(options), count_points(options)
    device, row = np.divmod(np.arange(options.devices * len(addresses)), len(addresses))
    is_breaker, share = row >= analog_count, options.gateways / options.devices
    fraction = np.where(is_breaker, (row - analog_count) / (len(addresses) - analog_count), row / analog_count)
    gateway = (device * share + fraction * share).astype(np.int32)
    grid = create_synthetic_grid(max(200, 4 * options.gateways), 1)
    branch = gateway * len(grid.branches) // options.gateways
    kind = np.where(is_breaker, SensorKind.BREAKER, SensorKind.P_FLOW_MW).astype(np.uint8)
    sensor_ids, gateway_ids = np.arange(len(row)).astype("S"), np.arange(options.gateways).astype("S")
    side, sigma = np.zeros_like(kind), np.where(is_breaker, np.nan, 1.0)
    sensors = Sensors(sensor_ids, gateway, kind, branch.astype(np.int32), side, sigma, is_breaker, gateway_ids)
    layout = Layout(shard_count=1, worker_count=1, sequencer_count=1, api_count=1, history_count=0, whatif_count=0)
    config_path = initialize_cluster(directory / "cluster", build_system(grid, sensors, 2), layout)
    lines = [f"{index},{gateway[index]},d{device[index]},{addresses[row[index]]}\n" for index in range(len(row))]
    (directory / "points.csv").write_text("sensor_id,gateway_id,device,address\n" + "".join(lines))
    text = f'points = "points.csv"\nprofiles = "{get_profile_path(config_path, "gateways")}"\n'
    text += f"flush_interval_s = {options.flush}\n"
    for index in range(options.devices):
        text += f'[[devices]]\nname = "d{index}"\nprotocol = "{options.protocol}"\nhost = "127.0.0.1"\n'
        text += f"port = {FIRST_PORT + index}\nmax_unchanged_s = inf\n"
        text += "sync_events = false\n" if options.no_sync else ""
        text += f"poll_interval_s = {options.points / options.rate}\n" if options.protocol == "dnp3" else ""
    (directory / "gateway.toml").write_text(text)
    return config_path, directory / "gateway.toml"


async def send_steadily(senders, calls_per_s):
    """Call the senders in turn, each with the number of its call."""
    start_s, count = time.monotonic(), 0
    while True:
        due_count = int((time.monotonic() - start_s) * calls_per_s)
        for number in range(max(count, due_count - int(calls_per_s / 10)), due_count):
            senders[number % len(senders)](number // len(senders))
        count = due_count
        await asyncio.sleep(0.001)


async def serve_iec104(options):
    analog_count, breaker_count = count_points(options)
    rows, senders, servers = np.arange(analog_count + breaker_count), [], []
    points = np.zeros(analog_count, POINT_DTYPE)
    points["value"] = np.random.default_rng(1).normal(100, 1, analog_count)
    step, cache = options.objects, {}

    def get_asdus(index):
        """One message, or for a device with many points up to ten."""
        if cache.get("tick") != (tick := get_system_time_us() // tick_us):
            points["time_us"] = tick * tick_us
            cache.update(
                tick=tick, body=b"".join(item[6:] for item in encode_asdus(36, 3, 1, rows[:analog_count] + 1, points))
            )
        starts = [(index * burst + item) * step % (analog_count // step * step) for item in range(burst)]
        return [
            struct.pack("<BBBBH", 36, step, 3, 0, 1) + cache["body"][15 * start : 15 * (start + step)]
            for start in starts
        ]

    burst, tick_us = (10, 50_000) if analog_count > 1000 else (1, 1000)
    for index in range(options.devices):
        outstation = Outstation({1: rows >= analog_count})
        outstation.publish_values(1, rows, 2, get_system_time_us(), np.where(rows >= analog_count, 0, 0x80))
        outstation._encode_points = lambda *arguments, encode=outstation._encode_points: encode(
            arguments[0], arguments[1][analog_count:], arguments[2][analog_count:], arguments[3]
        )  # The analog values are only sent cyclically.
        servers.append(await outstation.listen(FIRST_PORT + index))
        senders.append(lambda number, outstation=outstation: outstation.send_asdus(get_asdus(number)))
    await send_steadily(senders, options.rate / step / burst)


def create_phasor_frame(frame_type, body):
    frame = struct.pack(">BBHHII", 0xAA, frame_type << 4 | 1, len(body) + 16, 1, *divmod(get_system_time_us(), 10**6))
    return frame + body + crc_hqx(frame + body, 0xFFFF).to_bytes(2)


async def serve_c37118(options):
    analog_count, breaker_count = count_points(options)
    phasor_count, word_count = analog_count // 2, -(-breaker_count // 16)
    names = [*(f"P{index}" for index in range(phasor_count)), *(f"D{index}" for index in range(16 * word_count))]
    configuration = struct.pack(">IH16s5H", 10**6, 1, b"PMU", 1, 14, phasor_count, 0, word_count)
    configuration += "".join(name.ljust(16) for name in names).encode() + bytes(4 * phasor_count)
    configuration += b"\0\0\xff\xff" * word_count + bytes(6)
    values = np.random.default_rng(1).normal(100, 1, analog_count + 2).astype(">f4")
    body, writers = b"\0\0" + values.tobytes() + b"\xff\xff" * word_count, {}

    async def answer_commands(reader, writer):
        await reader.readexactly(18)
        writer.write(create_phasor_frame(3, configuration))
        await reader.readexactly(18)
        writers[writer.get_extra_info("sockname")[1] - FIRST_PORT] = writer

    def send_frame(index):
        if index in writers and not writers[index].is_closing():
            writers[index].write(create_phasor_frame(0, body))

    indices = range(options.devices)
    servers = [await asyncio.start_server(answer_commands, "127.0.0.1", FIRST_PORT + index) for index in indices]
    await send_steadily(
        [lambda _, index=index: send_frame(index) for index in range(len(servers))], options.rate / analog_count
    )


def serve_dnp3(options):
    import opendnp3 as dnp

    class Commands(dnp.ICommandHandler): ...

    (analog_count, breaker_count), manager, references = count_points(options), dnp.DNP3Manager(1), []
    for index in range(options.devices):
        # This binding gives every type as many points, so the gateway also receives six times as many unmapped ones.
        config = dnp.OutstationStackConfig(dnp.DatabaseConfig(analog_count))
        config.link.LocalAddr, config.link.RemoteAddr = 1, 3
        endpoint, handlers = dnp.IPEndpoint("127.0.0.1", FIRST_PORT + index), (Commands(), dnp.IOutstationApplication())
        channel = manager.AddTCPServer("server", dnp.LogLevels(0), dnp.ServerAcceptMode.CloseExisting, endpoint, None)
        outstation, updates = channel.AddOutstation("outstation", *handlers, config), dnp.UpdateBuilder()
        for row in range(analog_count):
            updates.Update(dnp.Analog(row, dnp.Flags(1)), row, dnp.EventMode.Suppress)
        for row in range(breaker_count):
            updates.Update(dnp.DoubleBitBinary(dnp.DoubleBit.DETERMINED_ON), row, dnp.EventMode.Suppress)
        outstation.Apply(updates.Build())
        outstation.Enable()
        references.append((handlers, channel, outstation))
    time.sleep(3600)


def serve_devices(options):
    if options.protocol == "dnp3":
        serve_dnp3(options)
    uvloop.run(serve_iec104(options) if options.protocol == "iec104" else serve_c37118(options))


def trace_delays(service, delays_us):
    """Record for each batch the time from its first sample's device time, or else arrival, to its transmission."""
    first_arrivals_us = np.zeros(len(service.gateways), np.int64)
    for reader in service.readers:
        (index,) = reader.points.gateway_indices.tolist()

        def add_samples(count, add=reader.points.add_samples, index=index):
            add(count)
            if not first_arrivals_us.item(index):
                first_arrivals_us[index] = SAMPLES.item(0)[1] or get_system_time_us()

        reader.points.add_samples = add_samples
    for index, gateway in enumerate(service.gateways):

        def submit_live(batch, stamp, submit=gateway.client._delivery.submit_live, index=index):
            submit(batch, stamp)
            if arrival_us := first_arrivals_us.item(index):
                delays_us.append(get_system_time_us() - arrival_us)
                first_arrivals_us[index] = 0

        gateway.client._delivery.submit_live = submit_live


async def measure_service(service, options):
    def read_counters():
        acknowledged_count = sum(gateway.acknowledged_count for gateway in service.gateways)
        outcomes = sum(reader.points.outcome_counts for reader in service.readers)
        failure_count = sum(reader.link.failure_count for reader in service.readers)
        return np.array([time.monotonic(), time.process_time(), acknowledged_count, failure_count, *outcomes])

    async def trace_loop(lags_us):
        while True:
            start_us = get_system_time_us()
            await asyncio.sleep(0.01)
            lags_us.append(get_system_time_us() - start_us - 10_000)

    delays_us, lags_us, profile = [], [], cProfile.Profile()
    async with service.run():
        freeze_heap()
        await asyncio.sleep(5)
        if options.latency:
            trace_delays(service, delays_us)
        task, start = asyncio.create_task(trace_loop(lags_us)), read_counters()
        if options.profile:
            profile.enable()
        await asyncio.sleep(options.duration)
        profile.disable()
        wall_s, cpu_s, acknowledged_count, failure_count, *outcomes = read_counters() - start
        task.cancel()
    if options.profile:
        pstats.Stats(profile).sort_stats("tottime").print_stats(35)
    return {
        "acknowledged_per_s": round(acknowledged_count / wall_s),
        "cores": round(cpu_s / wall_s, 3),
        "acknowledged_per_cpu_s": round(acknowledged_count / cpu_s),
        "loop_lag_p99_ms": np.percentile(lags_us, 99).round() / 1000,
        "added_delay_p99_ms": (np.percentile(delays_us, 99) - options.flush * 1e6).round() / 1000
        if delays_us
        else None,
        "link_failure_count": int(failure_count),
        "memory_mib": psutil.Process().memory_info().rss >> 20,
        "samples_per_s": {name: round(count / wall_s) for name, count in zip(OUTCOMES, outcomes, strict=True) if count},
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("protocol", choices=["iec104", "dnp3", "c37118"])
    parser.add_argument("--devices", type=int, default=1)
    parser.add_argument("--gateways", type=int, default=50, help="a multiple or a divisor of --devices")
    parser.add_argument("--points", type=int, default=10_000, help="of all devices")
    parser.add_argument("--rate", type=int, default=500_000, help="analog values per second, of all devices")
    parser.add_argument("--objects", type=int, default=16, help="in one IEC 104 message")
    parser.add_argument("--flush", type=float, default=0.1, help="flush_interval_s")
    parser.add_argument("--duration", type=float, default=18)
    parser.add_argument("--latency", action="store_true", help="needs at least as many devices as gateways")
    parser.add_argument("--no-sync", action="store_true", help="sync_events = false")
    parser.add_argument("--profile", action="store_true")
    options = parser.parse_args()
    structlog.configure(wrapper_class=structlog.make_filtering_bound_logger("error"))
    raise_open_file_limit()
    warm_up_kernels()
    *other_cores, own_core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, other_cores or [own_core])
    with tempfile.TemporaryDirectory() as directory:
        config_path, gateway_path = create_files(options, Path(directory))
        devices = multiprocessing.get_context("spawn").Process(target=serve_devices, args=(options,), daemon=True)
        with Supervisor(config_path) as supervisor:
            supervisor.wait_until_ready()
            for node in supervisor.nodes:
                if node.role in ("worker", "sequencer", "api"):
                    supervisor.stop_node(node.name)
            devices.start()
            os.sched_setaffinity(0, [own_core])
            try:
                time.sleep(3)
                print(json.dumps(uvloop.run(measure_service(load_service(gateway_path)[1], options))))
            finally:
                devices.kill()


if __name__ == "__main__":
    main()
