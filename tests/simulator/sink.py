"""A stand-in for a log node that acknowledges batches without storing them."""

import asyncio

import numpy as np

from gridtwin.model.times import get_system_time_us
from gridtwin.protocol import batch
from gridtwin.protocol import gateway as wire


class SinkConnection(asyncio.Protocol):
    def __init__(self, sink):
        self.sink = sink
        self.splitter = wire.MessageSplitter(batch.MAX_BATCH_SIZE)

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        for message in self.splitter.split_messages(data):
            if message[4] == wire.MessageType.HELLO:
                self.hello = wire.decode_control(message, wire.Hello)
                self.transport.write(wire.encode_control(wire.Welcome([], time_us=get_system_time_us())))
            elif message[4] == wire.MessageType.CLOCK_REQUEST:
                self.transport.write(wire.encode_control(wire.ClockResponse(get_system_time_us())))
            elif message[4] == wire.MessageType.BACKLOG:
                if wire.decode_control(message, wire.Backlog).reading_count:
                    self.transport.write(wire.encode_control(wire.Credit(self.sink.credit)))
            else:
                self.transport.write(self.sink.answer_batch(self.hello, message))


class Sink:
    def __init__(self, keeps_batches=True, credit=700, rejected_gateway_id=None, refuses_first_batch=False):
        self.batches = []
        self.keeps_batches = keeps_batches
        self.credit = credit
        self.refuses_first_batch = refuses_first_batch
        self.refused_gateway_ids = set()
        self.rejected_gateway_id = rejected_gateway_id

    async def start_server(self, ssl_context=None):
        loop = asyncio.get_running_loop()
        return await loop.create_server(lambda: SinkConnection(self), "127.0.0.1", 0, ssl=ssl_context, backlog=4096)

    def answer_batch(self, hello, message):
        batch_id = batch.HEADER.unpack_from(message)[4]
        if hello.gateway_id == self.rejected_gateway_id:
            return wire.encode_control(wire.Rejection(batch_id, "rejected by the test", is_whole_batch=True))
        if self.refuses_first_batch and hello.gateway_id not in self.refused_gateway_ids:
            self.refused_gateway_ids.add(hello.gateway_id)
            return wire.encode_control(wire.Refusal(batch_id, "overloaded", 500))
        if self.keeps_batches:
            self.batches.append((hello, batch.decode_batch(message)))
        message_type = wire.MessageType.ACKNOWLEDGEMENT
        return wire.ACKNOWLEDGEMENT.pack(wire.ACKNOWLEDGEMENT.size, message_type, batch.FORMAT_VERSION, batch_id)

    def get_distinct_readings(self, gateway_id):
        """Return the set of (wire_index, event_time_us, value bits) that a gateway sent."""
        readings = set()
        for hello, received in self.batches:
            if hello.gateway_id == gateway_id:
                rows = np.frombuffer(received.body, batch.READING_DTYPE)
                times_us = received.base_time_us + (rows["stamp"] >> 8).astype(np.int64)
                columns = (rows["wire_index"], times_us, rows["value"].copy().view(np.uint32))
                readings.update(zip(*(column.tolist() for column in columns), strict=True))
        return readings
