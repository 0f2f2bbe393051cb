"""The gateways and the log: turns flushes into the entries that a log node would store, at their times of arrival."""

import math
from collections import deque

import numpy as np

from gridtwin.model.sensors import Quality
from gridtwin.protocol import batch
from gridtwin.simulator.encoding import encode_flushes
from gridtwin.simulator.runner import MAX_LAG_US

PROCESS_COUNT = 8
"""With lateness, the gateways of one simulated process are late together."""
DELIVERY_US = 5_000
GROUP_COMMIT_US = 20_000


def split_message(header, body):
    """Return `body` as batches of at most MAX_BODY_SIZE, with copies of `header`."""
    if len(body) <= batch.MAX_BODY_SIZE:
        return header.tobytes() + body
    parts = []
    for start in range(0, len(body), batch.MAX_BODY_SIZE):
        part = body[start : start + batch.MAX_BODY_SIZE]
        header["size"], header["reading_count"] = batch.HEADER_SIZE + len(part), len(part) // batch.READING_SIZE
        parts += [header.tobytes(), part]
    return b"".join(parts)


class GatewayFleet:
    def __init__(self, simulation, lateness_ms, random, speed=math.inf):
        """A simulator with a `speed` below 1 needs longer than a flush interval for each flush, and falls behind."""
        self._speed, self._lag_us = speed, 0.0
        self._simulation, gateways = simulation, simulation.tables.gateways
        process_count = PROCESS_COUNT if lateness_ms or len(gateways) > 1000 else 1
        groups = [np.arange(index, len(gateways), process_count, np.int32) for index in range(process_count)]
        self._groups = [group[np.argsort(gateways["phase_us"][group])] for group in groups]
        self._queues = [deque() for _ in groups]
        second_count = simulation.scenario.length_us // 10**6 + 9
        self._lateness_us = random.exponential(1e3 * lateness_ms, (process_count, second_count))
        self._epochs_us = np.array(
            [[simulation.get_epoch_us(index, is_unset) for index in range(len(gateways))] for is_unset in (False, True)]
        )
        self._flush_index = 0

    def _encode_flush(self, process):
        simulation, gateways = self._simulation, self._groups[process]
        schedule, start_us = simulation.traffic.schedule, simulation.start_time_us
        flushes, readings = simulation.traffic.generate_flushes(gateways, self._flush_index)
        end_us = self._flush_index * schedule.flush_interval_us + schedule.phase_us[gateways]
        interval_us = schedule.flush_interval_us * schedule.flush_periods[gateways]
        epoch_us = self._epochs_us[flushes["has_unset_clock"].astype(int), gateways]
        is_future = epoch_us - start_us > batch.MAX_CLOCK_LEAD_US
        is_slow = start_us - epoch_us > batch.MAX_CLOCK_LEAD_US
        for is_flagged, quality in ((is_future, Quality.FUTURE), (is_slow, Quality.CLOCK_UNSYNCHRONIZED)):
            for flush in flushes[is_flagged]:
                readings["quality"][flush["start"] : flush["end"]] |= np.uint8(quality)
        bodies, times_us = encode_flushes(flushes, readings, end_us - interval_us)
        headers = np.zeros(len(gateways), batch.HEADER_DTYPE)
        headers["reading_count"] = flushes["end"] - flushes["start"]
        headers["size"] = batch.HEADER_SIZE + headers["reading_count"] * batch.READING_SIZE
        headers["gateway_index"], headers["base_time_us"] = gateways, epoch_us + times_us[:, 0]
        headers["flags"] = is_future * batch.HAS_FUTURE_READINGS
        headers["newest_offset_us"] = np.where(is_future | (headers["reading_count"] == 0), -1, np.diff(times_us)[:, 0])
        headers["reported_until_us"] = (epoch_us + end_us) * ~is_future
        headers["reported_from_us"] = epoch_us + end_us - np.where(flushes["lost_status_count"], 0, interval_us)
        headers["reported_from_us"][is_slow] = headers["reported_until_us"][is_slow] = 0
        messages = [
            split_message(headers[row : row + 1], bodies[start * batch.READING_SIZE : end * batch.READING_SIZE])
            if is_online and is_due
            else b""
            for row, (start, end, _, is_online, is_due, *_) in enumerate(flushes.tolist())
        ]
        knots_us, sent_at_us = (
            self._lateness_us[process],
            end_us + simulation.tables.gateways["link_delay_us"][gateways],
        )
        lateness_us = self._lag_us + np.interp(sent_at_us, 1e6 * np.arange(len(knots_us)), knots_us)
        committed_at_us = np.ceil((sent_at_us + lateness_us + 2_500 * process) / GROUP_COMMIT_US) * GROUP_COMMIT_US
        arrivals_us = start_us + committed_at_us - 2_500 * process + DELIVERY_US
        self._queues[process].append([np.maximum.accumulate(arrivals_us), messages])

    def take_entries(self, now_us):
        """Return the payloads of the entries that were committed since the previous call."""
        simulation, entries = self._simulation, []
        while simulation.start_time_us + self._flush_index * simulation.scenario.flush_interval_us <= now_us:
            interval_us, is_sent = simulation.scenario.flush_interval_us, self._lag_us <= MAX_LAG_US
            for process in range(len(self._groups) * is_sent):
                self._encode_flush(process)
            self._lag_us = max(self._lag_us + is_sent * interval_us / self._speed - interval_us, 0)
            self._flush_index += 1
        for queue in self._queues:
            while queue:
                arrivals_us, messages = queue[0]
                count = int(np.searchsorted(arrivals_us, now_us, side="right"))
                entries.append(b"".join(messages[:count]))
                if count < len(messages):
                    queue[0] = [arrivals_us[count:], messages[count:]]
                    break
                queue.popleft()
        return [entry for entry in entries if entry]
