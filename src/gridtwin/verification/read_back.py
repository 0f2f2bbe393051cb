"""Reads a gateway process's readings back through the public API."""

import numpy as np

from gridtwin.arrays import Int64Array
from gridtwin.client.operator import OperatorClient
from gridtwin.errors import GridtwinError
from gridtwin.simulator.record import DigestTable, GatewayRecord
from gridtwin.simulator.simulation import Simulation
from gridtwin.verification.records import RawSample, StorageRecord, StoredDigests
from gridtwin.verification.soak import get_retained_start_us

READ_BACK_TIMEOUT_S = 600.0
MAX_REQUEST_GATEWAY_COUNT = 2000
MAX_REQUEST_DIGEST_COUNT = 1_000_000
RAW_SAMPLE_COUNT = 3


async def read_digests(
    client: OperatorClient, gateways: GatewayRecord, table: DigestTable, rows: Int64Array, retained_us: int = 0
) -> StoredDigests:
    """Read the intervals that begin at or after `retained_us`."""
    first_interval = max(0, -((int(table.start_us.min()) - retained_us) // table.interval_us))
    interval_count = max(0, table.offered_count.shape[1] - first_interval)
    rows = rows if table.offered_count.any() and interval_count else rows[:0]
    shape = (len(rows), interval_count)
    stored = StoredDigests(rows, np.zeros(shape, np.int64), np.zeros(shape, np.uint64), first_interval)
    request_size = min(MAX_REQUEST_GATEWAY_COUNT, MAX_REQUEST_DIGEST_COUNT // max(interval_count, 1))
    # Gateways with a wrong clock have their own start.
    for start_us in np.unique(table.start_us[rows]).tolist():
        group = np.flatnonzero(table.start_us[rows] == start_us)
        for chunk in np.array_split(group, -(-len(group) // request_size)):
            digests = await client.get_checksums(
                start_us + first_interval * table.interval_us,
                start_us + (first_interval + interval_count) * table.interval_us,
                table.interval_us,
                gateway_indices=gateways.gateway_index[rows[chunk]].tolist(),
            )
            stored.count[chunk], stored.checksum[chunk] = digests["count"], digests["checksum"]
    return stored


async def read_raw_sample(
    simulation: Simulation, client: OperatorClient, gateway_index: int, flush_index: int
) -> RawSample:
    times_us = simulation.generate_flush(gateway_index, flush_index).event_time_us
    end_us = int(times_us.max()) + 1
    start_us = max(int(times_us.min()), end_us - 2 * simulation.scenario.flush_interval_us)
    gateway_id = simulation.system.sensors.gateway_id[gateway_index].decode()
    readings = await client.read_readings(start_us, end_us, gateway_id=gateway_id)
    columns = (readings[name].copy() for name in ("sensor_index", "event_time_us", "value"))
    return RawSample(gateway_index, flush_index, start_us, end_us, *columns)


async def read_back(
    simulation: Simulation, gateways: GatewayRecord, client: OperatorClient, fraction: float
) -> StorageRecord:
    """Read the digests of `fraction` of the gateways, and the readings of a few acknowledged flushes."""
    generator = np.random.default_rng([simulation.seed, int(gateways.gateway_index[0])])
    gateway_count = len(gateways.gateway_index)
    rows = np.sort(generator.permutation(gateway_count)[: int(np.ceil(fraction * gateway_count))])
    unread = [await read_digests(client, gateways, table, rows[:0]) for table in (gateways.live, gateways.backlog)]
    record = StorageRecord(gateways, unread[0], unread[1], [], [])
    flushes = gateways.flushes[rows]
    is_stored = (flushes["acknowledged_at_us"] > 0) & (flushes["reading_count"] > 0) & (flushes["rejected_count"] == 0)
    retained_us = get_retained_start_us(simulation)
    is_stored &= flushes["sent_at_us"] >= retained_us
    try:
        record.live = await read_digests(client, gateways, gateways.live, rows, retained_us)
        record.backlog = await read_digests(client, gateways, gateways.backlog, rows, retained_us)
        for row, flush_index in generator.permutation(np.argwhere(is_stored))[:RAW_SAMPLE_COUNT].tolist():
            gateway_index = int(gateways.gateway_index[rows[row]])
            record.raw_samples.append(await read_raw_sample(simulation, client, gateway_index, flush_index))
    except GridtwinError as error:
        record.read_errors.append(str(error))
    return record
