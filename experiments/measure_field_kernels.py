"""CPU time per point of each stage of the field gateway, without sockets. See journal/field-protocols.md."""

import struct
import time

import numpy as np

from gridtwin.client.gateway_readings import ReadingBuffer
from gridtwin.connectors.config import Iec104Device
from gridtwin.connectors.device_points import DevicePoints
from gridtwin.connectors.iec104_frames import decode_frames
from gridtwin.connectors.point_list import parse_point_list
from gridtwin.connectors.queues import ReadingQueues
from gridtwin.connectors.samples import SAMPLES
from gridtwin.connectors.warmup import warm_up_kernels
from gridtwin.protocol.gateway import SensorTable
from gridtwin.simulator.outstation import POINT_DTYPE, encode_asdus

POINT_COUNT, ROUND_COUNT, START_US = 8000, 200, 1_800_000_000_000_000


def main():
    warm_up_kernels()
    device, queues, totals_ns = Iec104Device(name="d", host="h"), ReadingQueues(1), {}
    sensor_ids = [str(index) for index in range(POINT_COUNT)]
    text = "sensor_id,gateway_id,address\n" + "".join(f"{name},g,{name}\n" for name in sensor_ids)
    now_us, values = START_US, np.zeros(POINT_COUNT, POINT_DTYPE)
    points = DevicePoints(device, parse_point_list(text.encode(), [device]), queues, lambda: now_us)
    points.points["sensor_index"] = range(POINT_COUNT)
    arrays, single = (ReadingBuffer(SensorTable(sensor_ids, [], []), now_us) for _ in range(2))

    def measure(name, function, *arguments):
        start_ns = time.process_time_ns()
        result = function(*arguments)
        totals_ns[name] = totals_ns.get(name, 0) + time.process_time_ns() - start_ns
        return result

    def report_singly():
        for sensor_id in sensor_ids:
            single.add_reading(sensor_id, 1.0, now_us, 0, now_us)
        single.take_batches(now_us, now_us - 1000, 1)

    for _ in range(ROUND_COUNT):
        values["time_us"] = now_us = now_us + 1000
        asdus = enumerate(encode_asdus(36, 3, 1, np.arange(POINT_COUNT), values))
        data = b"".join(struct.pack("<BBHH", 0x68, 4 + len(asdu), index << 1, 0) + asdu for index, asdu in asdus)
        measure("decode", decode_frames, np.frombuffer(data, np.uint8), 0, 0, SAMPLES)
        measure("rules", points.add_samples, POINT_COUNT)
        indices, numbers, times_us, qualities = measure("dequeue", queues.take_readings, 0)
        columns = arrays.get_row_buffer().convert_columns(indices, times_us, numbers, qualities)
        measure("buffer", arrays.add_columns, columns, True, now_us)
        measure("encode", arrays.take_batches, now_us, now_us - 1000, 1)
        measure("buffer and encode, by single reports", report_singly)
    for name, total_ns in totals_ns.items():
        print(f"{name}: {total_ns / POINT_COUNT / ROUND_COUNT:.1f} ns")


if __name__ == "__main__":
    main()
