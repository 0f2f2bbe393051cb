"""The compiled series of reads and writes on the gateways' sockets."""

import asyncio
import contextlib
import select
import socket
from unittest.mock import Mock

import numpy as np
import pytest

from gridtwin.ingest.admission import MIN_LARGE_BATCH_BYTES
from gridtwin.ingest.groups import MAX_SERIES_BATCH_COUNT, GroupCollector
from gridtwin.ingest.polling import PolledTransport, write_pieces
from gridtwin.protocol.batch import Batch, encode_batch


def read_available(connection):
    chunks = []
    with contextlib.suppress(BlockingIOError):
        while chunk := connection.recv(1 << 20):
            chunks.append(chunk)
    return b"".join(chunks)


@pytest.mark.parametrize("fault", [None, "full", "closed", "reset"])
async def test_each_output_gets_its_pieces_in_order_whatever_happens_to_another(fault):
    with contextlib.ExitStack() as stack:
        pairs = [[stack.enter_context(end) for end in socket.socketpair()] for _ in range(3)]
        for end in (end for pair in pairs for end in pair):
            end.setblocking(False)
        transports = [PolledTransport(Mock(), local, asyncio.Protocol()) for local, _ in pairs]
        # A piece exceeds the socket's buffer, so its write is partial.
        piece_size = 20_001
        if fault == "full":
            pairs[1][0].setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
        elif fault == "closed":
            transports[1].abort()
        elif fault == "reset":
            pairs[1][1].close()
        order = [0, 0, 1, 2, 1, 1, 0]
        pieces = [np.random.default_rng(index).bytes(piece_size) for index in range(len(order))]
        write_pieces([transports[index] for index in order], b"".join(pieces))
        assert bool(transports[1]._unsent) == (fault == "full")
        for index in (0, 2) if fault == "reset" else range(3):
            received = read_available(pairs[index][1])
            while transports[index]._unsent:
                transports[index].handle_events(select.POLLOUT)
                received += read_available(pairs[index][1])
            expected = b"".join(piece for piece, target in zip(pieces, order, strict=True) if target == index)
            assert received == (b"" if fault == "closed" and index == 1 else expected)
        assert transports[1].is_closing() == (fault in ("closed", "reset"))


def test_a_series_takes_only_whole_small_batches_of_its_own_connections():
    committer = Mock()
    collector = GroupCollector(committer)
    first, second, third = (encode_batch(Batch(bytes(10 * count), 1), count, 1) for count in (0, 2, 3))
    large = encode_batch(Batch(bytes(MIN_LARGE_BATCH_BYTES), 1), 4, 1)
    other_version = first[:5] + b"\x09" + first[6:]
    pieces = [first, second[:-1], second, third, first + first, b"", large, other_version, third, first[:8]]
    pieces += [first + second[:-1], first + large, first + other_version, first * (MAX_SERIES_BATCH_COUNT + 1)]
    connections = [Mock(whole_batch_handler=collector.batch_handler) for _ in pieces]
    connections[3].whole_batch_handler = None
    offsets = np.cumsum([0, *map(len, pieces)], dtype=np.int32)
    data = np.frombuffer(bytearray().join(pieces), np.uint8)
    assert collector.add_series(connections, data, offsets) == [1, 3, 5, 6, 7, 9, 10, 11, 12, 13]
    collector.commit_group()
    committed, chunks, _ = committer.commit_batches.call_args.args
    assert committed == [connections[index] for index in (0, 2, 4, 4, 8)]
    assert b"".join(chunks) == first + second + first + first + third
