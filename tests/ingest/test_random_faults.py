"""A real client and real ingest servers under random clock steps, pauses, restarts, lost links and resends."""

import asyncio
import bisect
import random
import time

import pytest

from gridtwin.model.times import get_system_time_us
from tests.ingest.harness import TIMEOUT_S, AdjustableClock

OFFSETS_S = (0, 0, 0, -300, 300, -1.7e9)
FAULTS = ("step", "step", "restart", "link", "resend", "resend")
STEP_COUNT = 24


class Application:
    """Reports one on-change analog sensor, whose true value is the number of changes so far."""

    def __init__(self, shard):
        self.shard, self.clock, self.client = shard, AdjustableClock(), None
        self.report_times_us = {}
        """By value, bounds on the true time of its report, if the clock was right."""
        self.change_times_us = []
        self.outages_us = []

    async def start(self):
        self.client = self.shard.create_client(clock=self.clock, spool_directory=self.shard.spool_directory)
        await self.client.__aenter__()

    def change_value(self):
        self.change_times_us.append(get_system_time_us())

    def report_value(self):
        value, start_us = len(self.change_times_us), get_system_time_us()
        self.client.report("q-change", value)
        if not self.clock.offset_s:
            self.report_times_us[value] = start_us, get_system_time_us()

    async def inject_fault(self, fault, generator):
        if fault == "step":
            self.clock.offset_s = generator.choice(OFFSETS_S)
        elif fault == "link":
            self.client.disconnect() if self.client.is_connected else self.client.start()
        elif fault == "resend":
            for time_us, value in list_good_readings(self.shard):
                self.client.report("q-change", value, time_us)
        elif fault == "pause":
            self.change_value()
            time.sleep(2.3)  # noqa: ASYNC251
            self.outages_us.append((self.change_times_us[-1], get_system_time_us()))
        else:
            await self.client.close(0)
            self.change_value()
            await asyncio.sleep(0.1)
            self.outages_us.append((self.change_times_us[-1], get_system_time_us()))
            self.clock.offset_s = generator.choice(OFFSETS_S)
            await self.start()


def list_good_readings(shard):
    readings = shard.read_readings("q-change")
    return readings[(readings["quality"] == 0) & ~readings["is_conflict"]][["event_time_us", "value"]].tolist()


@pytest.mark.parametrize("seed", range(4))
async def test_no_good_reading_changes_and_no_unreported_time_is_claimed(shard, seed):
    generator, application = random.Random(seed), Application(shard)
    start_us, pause_step = get_system_time_us(), generator.randrange(STEP_COUNT)
    await application.start()
    for step in range(STEP_COUNT):
        await application.inject_fault("pause" if step == pause_step else generator.choice(FAULTS), generator)
        application.change_value()
        application.report_value()
        await asyncio.sleep(generator.choice((0.0, 0.05, 0.3)))
    application.client.start()
    await application.client.drain(TIMEOUT_S)

    readings = list_good_readings(shard)
    assert [value for _, value in readings] == list(application.report_times_us)
    for time_us, value in readings:
        assert application.report_times_us[value][0] <= time_us <= application.report_times_us[value][1] + 1000
    for from_us, until_us in shard.list_intervals():
        assert not any(from_us < end_us and until_us > begin_us for begin_us, end_us in application.outages_us)
    for as_of_us in range(start_us, get_system_time_us(), 50_000):
        quantity = shard.build_view(as_of_us).get_quantity("q-change")
        if quantity["sensor_count"]:
            # The next change can precede the confirmed time only by the delay of its report.
            confirmed_us = as_of_us - int(quantity["newest_age_us"])
            true_value = bisect.bisect(application.change_times_us, confirmed_us)
            is_being_reported = confirmed_us <= application.report_times_us.get(true_value, (0, 0))[1]
            assert quantity["value"] == true_value or is_being_reported
