"""The real client clock and node checks in virtual time, with the true time as the oracle.

A time that the gateway's clock gave is stored as good only if its error is within 1 s, and a good reading stays good.
"""

import asyncio
import math
import random
from dataclasses import dataclass
from unittest.mock import patch

import numpy as np
import pytest

from gridtwin.client import gateway_clock
from gridtwin.client.gateway_clock import ClockJudge, GatewayClock
from gridtwin.client.gateway_clock_verdicts import MAX_DRIFT_RATE, MERGE_TOLERANCE_US
from gridtwin.client.spool_records import SpoolRecord, decode_record, encode_record
from gridtwin.ingest.clocks import ClockMonitor
from gridtwin.ingest.good_copies import GoodCopyFinder
from gridtwin.ingest.points import GatewayPoints
from gridtwin.ingest.validation import RESULT_DTYPE, Verdict, validate_batches
from gridtwin.protocol.batch import HEADER_SIZE, MAX_CLOCK_LEAD_US, READING_DTYPE, create_batches
from gridtwin.telemetry.messages import STORED_READING_DTYPE
from gridtwin.telemetry.queries import ReadingPage
from tests.telemetry.support import NOW_US, create_system, get_gateway, get_sensor, get_wire_index

SCHEDULE_COUNT = 400
DELAYS_S = [0.001, 0.001, 0.001, 0.05, 0.75, 1.5, 3.0]
LINK_EVENTS = [
    ("elapse", [0.1, 2.0, 20.0]),
    ("report", [0.0, 0.0, 3.0]),
    ("take_sample", DELAYS_S, DELAYS_S),
    ("send", DELAYS_S, ["nothing", "acknowledgement", "acknowledgement", "batch"]),
] * 3 + [("restart", [False])]
"""A method of World, and the choices for each of its arguments."""
FAULTS = [
    ("step", [-3600.0, -20.0, -2.0, -1.7, -0.6, 0.6, 1.7, 2.0, 2.0, 20.0]),
    ("pause", [0.6, 2.0, 2.0, 20.0]),
    ("restart", [False, True]),
]


@dataclass(eq=False)
class Connection:
    judged_until_us: int = 1
    welcome_time_us: int = 0


class World:
    def __init__(self, may_be_paused, drift_rate):
        self.true_us, self.monotonic_us, self.offset_us, self.boot_id = NOW_US, 10**9, NOW_US - 10**9, 1
        self.may_be_paused, self.drift_rate = may_be_paused, drift_rate
        self.records, self.errors_us, self.stored = [], {}, {}
        self.unbounded_values = []
        """Of the readings before the boot's first precise sample. No earlier sample bounds their true time."""
        self.pauses_us = {}
        self.points, self.monitor = GatewayPoints(create_system()), ClockMonitor(3)
        self.finder = GoodCopyFinder(self.read_page)

    def start_process(self):
        self.clock = GatewayClock(lambda: self.monotonic_us + self.offset_us, math.inf, self.may_be_paused)

    def elapse(self, duration_s):
        self.true_us += round(duration_s * 1e6)
        self.monotonic_us += round(duration_s * 1e6 * (1 + self.drift_rate))
        self.clock.advance_time()

    def step(self, step_s):
        self.offset_us += round(step_s * 1e6)
        self.elapse(0.001)

    def pause(self, duration_s):
        if self.may_be_paused:
            self.elapse(0.001)
            self.true_us += round(duration_s * 1e6)
            for value in self.unbounded_values or ():
                self.pauses_us[value] += round(duration_s * 1e6)
            self.elapse(0.001)

    def restart(self, reboots):
        boots = self.clock.judges[0].boots
        if reboots:
            self.offset_us += self.monotonic_us - 10**6
            self.monotonic_us, self.boot_id, self.unbounded_values = 10**6, self.boot_id + 1, []
        self.true_us, self.monotonic_us = self.true_us + 1000, self.monotonic_us + 1000
        self.start_process()
        self.clock.judges[0].adopt_boots(boots)

    def take_sample(self, uplink_s, downlink_s):
        requested_us = self.monotonic_us
        self.elapse(uplink_s)
        time_us = self.true_us
        self.elapse(downlink_s)
        self.clock.judges[0].record_cluster_time(time_us, requested_us)
        if self.clock.judges[0].boot.samples[-1].is_precise:
            self.unbounded_values = None

    def report(self, delay_s):
        self.elapse(0.001)
        value, time_us = len(self.errors_us), self.monotonic_us + self.offset_us
        self.errors_us[value], self.pauses_us[value] = time_us - self.true_us, 0
        if self.unbounded_values is not None:
            self.unbounded_values.append(value)
        self.elapse(delay_s)
        (batch,) = create_batches(get_wire_index("v"), time_us, value)
        self.records.append(encode_record(SpoolRecord(batch, self.clock.create_stamp(batch, self.clock.get_state()))))

    async def send(self, uplink_s, loss):
        messages = {}
        for record in self.records:
            batch, stamp = decode_record(record, self.boot_id)
            if not (verdict := self.clock.judges[0].judge_stamp(stamp)).is_undecided:
                messages[record] = bytearray(self.clock.judges[0].encode_batch(batch, 0, stamp, verdict))
        self.elapse(uplink_s)
        for record, message in messages.items() if loss != "batch" else ():
            if not await self.store_batch(message):
                self.clock.judges[0].suspend_extrapolation()
            elif loss == "nothing":
                self.records.remove(record)

    async def store_batch(self, payload):
        points, results = self.points, np.zeros(1, RESULT_DTYPE)
        tables = np.array([get_gateway("gw-a")], np.int32), points.catalog.point_start, points.is_breaker
        data, acknowledgement = np.frombuffer(payload, np.uint8), np.zeros(12, np.uint8)
        validate_batches(data, *tables, points.is_on_change, self.true_us, results, acknowledgement)
        self.monitor.check_lags([Connection()], payload, results, self.true_us, self.true_us / 1e6)
        if results["verdict"][0] > Verdict.REPLAY:
            return False
        if results["needs_lookup"][0]:
            await self.finder.clear_flags(points.catalog, payload, [0], False)
        _, value, stamp = np.frombuffer(payload, READING_DTYPE, offset=HEADER_SIZE)[0].item()
        key, quality = (int(results["min_time_us"][0]), value), stamp & 0xFF
        assert not (quality and self.stored.get(key) == 0), "a good reading is voided"
        self.stored[key] = self.stored.get(key, 0) | quality
        max_error_us = MAX_CLOCK_LEAD_US + MERGE_TOLERANCE_US + 2 * MAX_DRIFT_RATE * (self.true_us - NOW_US)
        # The one blind spot: before a boot's first sample, a fast clock that a pause then happens to correct.
        is_right = -max_error_us <= self.errors_us[value] <= max_error_us + self.pauses_us[value]
        assert self.stored[key] or is_right, "a wrong time is good"
        return True

    async def read_page(self, *_):
        rows = [(time_us, get_sensor("v"), value, quality, False) for (time_us, value), quality in self.stored.items()]
        return ReadingPage(np.array(rows, STORED_READING_DTYPE), None)

    async def run_events(self, events):
        """The link is fast in the end, and must then deliver everything."""
        self.start_process()
        for name, *arguments in (*events, ("take_sample", 0.001, 0.001), ("send", 0.001, "nothing")):
            if asyncio.iscoroutine(result := getattr(self, name)(*arguments)):
                await result
        assert len(self.stored) == len(self.errors_us), "a reading is not delivered"


def simulate_schedule(seed, choices, first_events=()):
    generator = random.Random(seed)
    events = [(name, *map(generator.choice, arguments)) for name, *arguments in generator.choices(choices, k=40)]
    world = World(generator.random() < 0.7, generator.choice([0.0, -150e-6, 150e-6]))
    with (
        patch.object(gateway_clock, "get_monotonic_time_us", lambda: world.monotonic_us),
        patch.object(gateway_clock, "read_boot_id", lambda: world.boot_id),
    ):
        asyncio.run(world.run_events([*first_events, *events]))
    return world


def check_invariant():
    for seed in range(SCHEDULE_COUNT):
        simulate_schedule(seed, LINK_EVENTS + FAULTS)


def test_a_good_time_is_right_and_stays_good():
    check_invariant()


def test_a_right_clock_is_never_flagged():
    for seed in range(SCHEDULE_COUNT):
        assert not any(simulate_schedule(seed, LINK_EVENTS).stored.values()), seed


def test_a_clock_with_a_small_error_is_never_flagged_after_a_precise_sample():
    choices = [*LINK_EVENTS, ("elapse", [600.0]), ("pause", [0.06])]
    for seed in range(SCHEDULE_COUNT):
        assert not any(simulate_schedule(seed, choices, [("take_sample", 0.001, 0.001)]).stored.values()), seed


async def keep_flags(*_):
    pass


def adopt_boots_as_running(judge, boots):
    judge.boots |= {key: boot for key, boot in boots.items() if key != judge.clock.boot_id}
    for boot in judge.boots.values():
        boot.may_be_paused &= boot is judge.boot
        boot.extrapolation_end_us = 0 if boot is judge.boot else None


@pytest.mark.parametrize(
    ("target", "name", "replacement", "violation"),
    [
        (ClockMonitor, "check_lags", lambda *_: None, "a wrong time is good"),
        (GoodCopyFinder, "clear_flags", keep_flags, "a good reading is voided"),
        (gateway_clock, "add_sample", lambda _, sample: (sample,), "a wrong time is good"),
        (ClockJudge, "adopt_boots", adopt_boots_as_running, "a wrong time is good"),
    ],
    ids=["prompt arrival", "lookup", "earlier samples", "end of a boot"],
)
def test_the_invariant_needs_each_rule(monkeypatch, target, name, replacement, violation):
    monkeypatch.setattr(target, name, replacement)
    with pytest.raises(AssertionError, match=violation):
        check_invariant()
