import asyncio
import time
from collections import Counter

import numpy as np
import pytest

from gridtwin.errors import InvalidInputError
from gridtwin.runtime.config import Address
from gridtwin.runtime.profile import ConnectionProfile
from gridtwin.simulator import runner
from gridtwin.simulator.record import load_record, save_record
from gridtwin.simulator.runner import GatewayProcess
from gridtwin.simulator.simulation import prepare_simulation
from tests.simulator.builders import create_scenario, create_simulation
from tests.simulator.sink import Sink

MASK = (1 << 64) - 1


@pytest.fixture(autouse=True)
def tolerate_slow_machine(monkeypatch):
    monkeypatch.setattr(runner, "MAX_LAG_US", 600_000_000)
    monkeypatch.setattr(runner, "DRAIN_TIMEOUT_S", 120.0)


def mix_bits(bits):
    bits = (bits ^ bits >> 30) * 0xBF58476D1CE4E5B9 & MASK
    bits = (bits ^ bits >> 27) * 0x94D049BB133111EB & MASK
    return bits ^ bits >> 31


async def run_processes(sink, count=1, delay_s=0, **sections):
    sections = {"warmup_s": 0, "duration_s": 3, **sections}
    prepare_simulation(create_scenario(**sections), 1)
    start_time_us = (int(time.time()) + delay_s) * 1_000_000
    simulations = [create_simulation(start_time_us=start_time_us, **sections) for _ in range(count)]
    async with await sink.start_server() as server:
        profile = ConnectionProfile((Address(*server.sockets[0].getsockname()),), "credential")
        profiles = {gateway_id.decode(): profile for gateway_id in simulations[0].system.sensors.gateway_id}
        processes = [GatewayProcess(simulations[index], profiles, index, count, True) for index in range(count)]
        await asyncio.gather(*(process.run_schedule() for process in processes))
    return simulations[0], [process.recorder.build_record(process.cpu_cores) for process in processes]


def assert_digests_match(sink, simulation, record):
    """The acknowledged digests must equal those of what the sink received, recomputed here."""
    for row, gateway in enumerate(record.gateway_index):
        expected_counts, expected_checksums = Counter(), Counter()
        for wire_index, time_us, bits in sink.get_distinct_readings(
            simulation.system.sensors.gateway_id[gateway].decode()
        ):
            is_live = time_us >= record.live.start_us[row]
            table = record.live if is_live else record.backlog
            key = (bool(is_live), int(time_us - table.start_us[row]) // table.interval_us)
            expected_counts[key] += 1
            expected_checksums[key] += mix_bits(mix_bits(time_us) ^ (wire_index << 32 | bits))
        for is_live, table in ((True, record.live), (False, record.backlog)):
            keys = [(is_live, interval) for interval in range(table.offered_count.shape[1])]
            assert table.acknowledged_count[row].tolist() == [expected_counts[key] for key in keys]
            assert table.acknowledged_checksum[row].tolist() == [expected_checksums[key] & MASK for key in keys]


async def test_record_matches_what_the_server_received(tmp_path):
    sink = Sink(rejected_gateway_id="gw-3")
    simulation, records = await run_processes(
        sink,
        count=2,
        traffic={"readings_per_s": 20_000},
        impairments={"fraction": 0.35, "max_delay_s": 1},
        gateway_faults=[
            {"kind": "reboot", "count": 4, "start_s": 1, "duration_s": 0.5},
            {"kind": "wrong_clock", "count": 2, "clock_offset_s": 3600.25},
        ],
    )
    assert sorted(np.concatenate([record.gateway_index for record in records])) == list(range(24))
    assert sum(np.sum(record.flushes["sent_at_us"] == 0) for record in records) == 4 * 5
    assert sum(record.summary.rejected_reading_count for record in records) > 0
    for record in records:
        save_record(record, tmp_path / "record.npz")
        loaded = load_record(tmp_path / "record.npz")
        assert loaded.summary == record.summary
        assert_digests_match(sink, simulation, loaded)
        summary = record.summary
        assert summary.acknowledged_reading_count + summary.rejected_reading_count == summary.offered_reading_count

    # A reboot, and nothing else, leaves a gap between the intervals that a gateway claims. A wrong clock claims none.
    mistimed = simulation.system.sensors.gateway_id[simulation.tables.gateways["clock_offset_us"] != 0].astype(str)
    rebooted = simulation.system.sensors.gateway_id[simulation.get_offline_periods()["gateway_index"]].astype(str)
    for gateway_id in {hello.gateway_id for hello, _ in sink.batches}:
        batches = [batch for hello, batch in sink.batches if hello.gateway_id == gateway_id]
        starts_us, ends_us = (
            {batch.reported_from_us for batch in batches},
            {batch.reported_until_us for batch in batches},
        )
        assert (ends_us == {0}) == (gateway_id in mistimed)
        assert len(starts_us - ends_us) == (0 if gateway_id in mistimed else 1 + (gateway_id in rebooted))


async def test_backlog_is_accounted_for_also_from_noncompliant_gateways():
    sink = Sink()
    faults = [{"kind": kind, "count": 3} for kind in ("replays_on_live_connection", "ignores_credits")]
    backlog = {"reading_count": 100_000, "span_s": 600, "start_s": 0.5, "disconnect_s": 0.3}
    simulation, (record,) = await run_processes(sink, delay_s=1, backlog=backlog, gateway_faults=faults)
    assert_digests_match(sink, simulation, record)
    backlog_span_us = record.backlog.offered_count.shape[1] * record.backlog.interval_us
    assert np.all(record.backlog.start_us + backlog_span_us <= record.live.start_us)
    summary = record.summary
    assert summary.backlog_reading_count == record.backlog.acknowledged_count.sum() > 0
    assert summary.backlog_reading_count + summary.backlog_remaining_count == 100_000


async def test_refusals_and_discarded_flushes_are_recorded(monkeypatch):
    monkeypatch.setattr(runner, "PROCESS_BUFFER_BYTES", 0)
    monkeypatch.setattr(runner, "MIN_GATEWAY_BUFFER_BYTES", 1000)
    sink, faults = Sink(refuses_first_batch=True), [{"kind": "ignores_retry_delay", "count": 5}]
    simulation, (record,) = await run_processes(sink, delay_s=-10, gateway_faults=faults)
    assert_digests_match(sink, simulation, record)
    summary = record.summary
    assert summary.retry_count == np.count_nonzero(record.flushes["refused_at_us"]) > 0
    assert 0 < summary.discarded_reading_count == summary.offered_reading_count - summary.acknowledged_reading_count


async def test_split_flush_counts_once():
    grid = {"bus_count": 60, "sensor_count": 900, "gateway_count": 1, "area_count": 1}
    _, (record,) = await run_processes(Sink(False), duration_s=0.3, grid=grid, traffic={"readings_per_s": 1_500_000})
    assert record.flushes["reading_count"].min() > 2 * 65_536
    assert record.summary.acknowledged_reading_count == record.live.acknowledged_count.sum() > 400_000


async def test_missed_schedule_is_reported(monkeypatch):
    monkeypatch.setattr(runner, "MAX_LAG_US", 1_000_000)
    _, (record,) = await run_processes(Sink(), delay_s=-10)
    assert not record.summary.is_schedule_held
    assert record.summary.skipped_flush_count == 29 * 24


async def test_duplicate_of_a_skipped_flush_counts_as_offered(monkeypatch):
    monkeypatch.setattr(runner, "MAX_LAG_US", 1_000_000)
    sink, impairments = Sink(), {"fraction": 1.0, "kinds": ["duplicated"], "max_delay_s": 1.0}
    simulation, (record,) = await run_processes(sink, delay_s=-3, duration_s=5, impairments=impairments)
    assert record.summary.skipped_flush_count
    for gateway_id, offered_count in zip(
        simulation.system.sensors.gateway_id[record.gateway_index], record.live.offered_count, strict=True
    ):
        assert len(sink.get_distinct_readings(gateway_id.decode())) <= offered_count.sum()


def test_wrong_cluster_index_and_record_are_errors(tmp_path):
    with pytest.raises(InvalidInputError, match="initialized for another grid"):
        GatewayProcess(create_simulation(), {}, 0, 1, False)
    with pytest.raises(InvalidInputError, match="index=2 and count=2"):
        GatewayProcess(create_simulation(), {}, 2, 2, False)
    (tmp_path / "record.npz").write_bytes(b"not a record")
    with pytest.raises(InvalidInputError, match="is not a gateway record"):
        load_record(tmp_path / "record.npz")
