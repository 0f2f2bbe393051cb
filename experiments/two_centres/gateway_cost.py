"""Prints a GatewayClient's CPU time for one flush and its acknowledgements: python gateway_cost.py [CENTRE_COUNT]"""

import asyncio
import sys
import time
from types import SimpleNamespace

from gridtwin.client.gateway import GatewayClient
from gridtwin.client.gateway_readings import ReadingBuffer
from gridtwin.model.times import get_monotonic_time_us, get_system_time_us
from gridtwin.protocol.gateway import SensorTable
from gridtwin.runtime.config import Address
from gridtwin.runtime.profile import ConnectionProfile

FLUSH_COUNT, SENSOR_COUNT = 5000, 30


async def measure_flushes(centre_count):
    profile, ids = ConnectionProfile((Address("127.0.0.1", 1),), ""), [f"s{index}" for index in range(SENSOR_COUNT)]
    options = {"centres": {"north": profile, "south": profile}} if centre_count == 2 else {}
    client = GatewayClient("gw", "", profile.addresses, spool_directory=None, may_be_paused=False, **options)
    client._buffer = ReadingBuffer(SensorTable(ids, [], []), get_system_time_us())
    deliveries = list(getattr(client, "_deliveries", {"": client._delivery}).values())
    indices, values, results_us = client.get_sensor_indices(ids), [1.0] * SENSOR_COUNT, []
    for delivery in deliveries:
        delivery.live.link.connection = SimpleNamespace(retry_time_s=0.0, transport=SimpleNamespace(write=len))
    for _ in range(15):
        for delivery in deliveries:
            delivery.record_cluster_time(get_system_time_us(), get_monotonic_time_us())
        start_s = time.process_time()
        for _ in range(FLUSH_COUNT):
            client.report_arrays(indices, values)
            client.flush()
            for delivery in deliveries:
                delivery.live.handle_acknowledgement(delivery.live._batch_id)
        results_us.append((time.process_time() - start_s) / FLUSH_COUNT * 1e6)
    assert not client.unacknowledged_count
    print(f"{min(results_us):.2f} us")


if __name__ == "__main__":
    asyncio.run(measure_flushes(int(sys.argv[1]) if len(sys.argv) > 1 else 1))
