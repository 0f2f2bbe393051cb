"""Compiles or loads the kernels of the field protocols. A compilation while connected would count as a pause."""

import numpy as np
from dnp3.application.parser import parse_response

from gridtwin.client import gateway_arrays
from gridtwin.connectors import event_log
from gridtwin.connectors.c37118_configuration import CHANNEL_DTYPE
from gridtwin.connectors.c37118_frames import decode_data_frame
from gridtwin.connectors.config import Iec104Device
from gridtwin.connectors.device_points import DevicePoints
from gridtwin.connectors.dnp3_frames import split_frames
from gridtwin.connectors.dnp3_objects import decode_objects
from gridtwin.connectors.iec104_frames import decode_frames
from gridtwin.connectors.point_list import parse_point_list
from gridtwin.connectors.queues import ReadingQueues
from gridtwin.connectors.samples import SAMPLES


def warm_up_kernels() -> None:
    gateway_arrays.warm_up_kernels()
    data = np.frombuffer(bytes(16), np.uint8)
    decode_frames(data, 0, 0, SAMPLES)
    decode_data_frame(data, 0, np.zeros(0, CHANNEL_DTYPE), np.zeros(0, np.int64), 1, SAMPLES, 0)
    split_frames(bytes(1))
    decode_objects(parse_response(bytes.fromhex("c0810000 010200 0000 01")).objects, 1, 0, 0)
    device, queues = Iec104Device(name="device", host="localhost"), ReadingQueues(1)
    points = DevicePoints(device, parse_point_list(b"sensor_id,gateway_id,address\ns,g,1\n", [device]), queues)
    points.begin_snapshot(1)
    points.add_samples(0)
    points.finish_snapshot(1)
    points.points["quality"] = 0
    points.declare_loss(1, 0, 0)
    points.expire_points()
    queues.take_readings(0)
    event_log.warm_up_kernels()
