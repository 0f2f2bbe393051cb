"""The compiled series of reads and writes on the gateways' sockets."""

import asyncio
import contextlib
import fcntl
import io
import os
import select
import socket
from unittest.mock import Mock

import numpy as np
import pytest

from gridtwin.ingest import background_writes
from gridtwin.ingest.admission import MIN_LARGE_BATCH_BYTES
from gridtwin.ingest.background_writes import BackgroundWriter
from gridtwin.ingest.groups import MAX_SERIES_BATCH_COUNT, GroupCollector
from gridtwin.ingest.polling import PolledTransport, SocketPoller, write_pieces
from gridtwin.protocol.batch import Batch, encode_batch
from gridtwin.runtime.config import Address


def read_available(connection):
    chunks = []
    with contextlib.suppress(BlockingIOError):
        while chunk := connection.recv(1 << 20):
            chunks.append(chunk)
    return b"".join(chunks)


@pytest.mark.parametrize("fault", [None, "full", "closed", "reset"])
@pytest.mark.parametrize("min_background_count", [1, 100])
async def test_each_output_gets_its_pieces_in_order_whatever_happens_to_another(
    fault, min_background_count, monkeypatch
):
    monkeypatch.setattr(background_writes, "MIN_BACKGROUND_COUNT", min_background_count)
    with contextlib.ExitStack() as stack:
        writer = stack.enter_context(contextlib.closing(BackgroundWriter()))
        pairs = [[stack.enter_context(end) for end in socket.socketpair()] for _ in range(3)]
        for end in (end for pair in pairs for end in pair):
            end.setblocking(False)
        transports = [PolledTransport(Mock(writer=writer), local, asyncio.Protocol()) for local, _ in pairs]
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
        write_pieces([transports[index] for index in order], b"".join(pieces), writer)
        writer.wait_for_all()
        assert bool(transports[1]._unsent) == (fault == "full")
        for index in (0, 2) if fault == "reset" else range(3):
            received = read_available(pairs[index][1])
            while transports[index]._unsent:
                transports[index].handle_events(select.POLLOUT)
                received += read_available(pairs[index][1])
            expected = b"".join(piece for piece, target in zip(pieces, order, strict=True) if target == index)
            assert received == (b"" if fault == "closed" and index == 1 else expected)
        assert transports[1].is_closing() == (fault in ("closed", "reset"))


@pytest.mark.parametrize("seed", range(4))
async def test_series_in_the_thread_stay_in_order_with_direct_writes_and_closes(seed, monkeypatch):
    monkeypatch.setattr(background_writes, "MIN_BACKGROUND_COUNT", 4)
    random = np.random.default_rng(seed)
    with contextlib.ExitStack() as stack:
        pairs = [[stack.enter_context(end) for end in socket.socketpair()] for _ in range(40)]
        writer = stack.enter_context(contextlib.closing(BackgroundWriter()))
        for end in (end for pair in pairs for end in pair):
            end.setblocking(False)
        pairs[0][0].setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
        transports = [PolledTransport(Mock(writer=writer), local, asyncio.Protocol()) for local, _ in pairs]
        expected, received = ([bytearray() for _ in pairs] for _ in range(2))

        def receive_data(index):
            received[index] += read_available(pairs[index][1])
            transports[index].handle_events(select.POLLOUT if transports[index]._unsent else 0)

        for _ in range(400):
            action, targets = (
                random.random(),
                (len(pairs) * random.random(random.integers(1, 9)) ** 3).astype(int).tolist(),
            )
            pieces = [random.bytes(3001) for _ in targets]
            if action < 0.7:
                for index, piece in zip(targets, pieces, strict=True):
                    expected[index] += piece * (not transports[index].is_closing())
                write_pieces([transports[index] for index in targets], b"".join(pieces), writer)
            elif action < 0.85:
                expected[targets[0]] += pieces[0] * (not transports[targets[0]].is_closing())
                transports[targets[0]].write(pieces[0])
            elif action < 0.86:
                transports[targets[0]].close()
            else:
                receive_data(0)
                await asyncio.sleep(0)
        writer.wait_for_all()
        for index, transport in enumerate(transports):
            while transport._unsent:
                receive_data(index)
            receive_data(index)
        assert received == expected


async def test_an_incomplete_series_is_completed_without_another_write(monkeypatch):
    monkeypatch.setattr(background_writes, "MIN_BACKGROUND_COUNT", 1)
    remainder = asyncio.get_running_loop().create_future()
    with contextlib.closing(BackgroundWriter()) as writer:
        writer.write_series(np.array([2**31 - 1], np.int32), 1, b"x", remainder.set_result)
        assert await remainder == 0


async def test_a_series_reads_no_descriptor_that_was_closed_while_it_was_assembled(monkeypatch, tmp_path):
    """Aborting `second` completes the thread's writes, which closes `first`. Another thread then opens a file."""
    monkeypatch.setattr(background_writes, "MIN_BACKGROUND_COUNT", 1)
    (tmp_path / "segment").write_bytes(b"stored entries")
    with contextlib.ExitStack() as stack:
        writer = stack.enter_context(contextlib.closing(BackgroundWriter()))
        handle_series = Mock(return_value=[0])
        poller = SocketPoller(Address("127.0.0.1", 0), Mock(), handle_series, False, writer)
        stack.callback(poller.close)
        file = stack.enter_context(io.FileIO(tmp_path / "segment"))
        for _ in range(2):
            local, remote = socket.socketpair()
            remote.close()
            poller._transports[local.fileno()] = PolledTransport(poller, local, asyncio.Protocol())
            poller.selector.register(local, select.POLLIN)
        first, second = poller._transports.values()
        ready = [(first.descriptor, select.POLLIN), (second.descriptor, select.POLLHUP)]

        def remove_and_reuse(connection, remove_socket=poller.remove_socket):
            descriptor = connection.fileno()
            remove_socket(connection)
            stack.callback(os.close, fcntl.fcntl(file, fcntl.F_DUPFD, descriptor))

        monkeypatch.setattr(poller, "remove_socket", remove_and_reuse)
        second.pause_reading()
        write_pieces([first, second], b"ab", writer)
        assert list(poller._read_series(ready)) == []
        assert first.is_closing()
        assert file.tell() == 0


def test_only_a_batch_between_the_rounds_requests_one():
    request_round = Mock()
    collector = GroupCollector(Mock(), request_round)
    for scheduled_s, call_count in ((1.0, 0), (np.inf, 1)):
        collector.scheduled_s = scheduled_s
        collector.batch_handler(Mock(), encode_batch(Batch(b"", 1), 0, 1))
        assert request_round.call_count == call_count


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
