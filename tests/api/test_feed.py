"""The updates that are assembled from parts that workers have pushed."""

import asyncio
import random
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from gridtwin.api.currency import CurrencyMonitor
from gridtwin.api.feed import VersionFeed
from gridtwin.api.subscriber import Subscriber
from gridtwin.log.blobs import BlobRef
from gridtwin.log.head.manifest import Manifest, Part, PartArea, PartRef, encode_record
from gridtwin.protocol.subscription import decode_update
from gridtwin.versions.messages import PartStored, VersionCommitted
from gridtwin.versions.reader import VersionReader

AREA_COUNT = 6
PLACEMENTS = [[(0, 1, 2), (3, 4, 5)], [(0, 1), (2, 3), (4, 5)], [(0, 1, 5), (2, 3, 4)]]


@pytest.mark.parametrize("seed", range(5))
async def test_subscribers_get_the_committed_parts_whatever_else_was_pushed(seed):
    generator, handlers, blob_indices = random.Random(seed), {}, iter(range(10**6))
    reader = VersionReader(SimpleNamespace(server=SimpleNamespace(register=handlers.__setitem__)), Mock())
    reader.witness, feed = Mock(), VersionFeed(reader)
    feed.add_listener(lambda: None)
    task = asyncio.create_task(feed.run())
    await asyncio.sleep(0)
    currency = CurrencyMonitor(lambda: [0] * AREA_COUNT, lambda: 0, lambda: 0.0)
    currency.record_watermark(0, 0, 0.0)
    clients = [(Subscriber(currency), {}) for _ in range(4)]
    keyframe_blobs, keyframes, items = {}, {}, {}

    def push_part(areas, is_committed):
        blob, is_keyframe = (
            BlobRef(0, 0, next(blob_indices), 0),
            areas not in keyframe_blobs or generator.random() < 0.1,
        )
        data = [b"keyframe %d %d" % (blob.index, area) for area in areas if is_keyframe]
        flags = [[generator.random() < 0.2 for _ in range(3)] for _ in areas]
        part = Part([PartArea(generator.randbytes(9), not a, (0, 1) * b, c) for a, b, c in flags], data)
        reference = PartRef(areas, blob, blob if is_keyframe else keyframe_blobs[areas], (b"",), (0,) * len(areas))
        handlers[PartStored](PartStored(blob, encode_record(part), generator.choice([reference, reference, None])))
        if is_committed:
            keyframe_blobs[areas] = reference.keyframe_blob
            keyframes.update(zip(areas, data, strict=is_keyframe))
            items.update(zip(areas, part.areas, strict=True))
        return reference

    for version in range(1, 100):
        if version % 20 == 1:
            placement = generator.choice(PLACEMENTS)
            keyframe_blobs.clear()
        parts = tuple(push_part(areas, True) for areas in placement)
        for _ in range(generator.randrange(5)):
            push_part(generator.choice(placement), False)
        handlers[VersionCommitted](VersionCommitted(Manifest(version, version, version, "", parts, ())))
        for subscriber, known_keyframes in generator.sample(clients, 3):
            if not subscriber.areas or generator.random() < 0.1:
                subscriber.subscribe(1, generator.choice([range(AREA_COUNT), [0, 1], [2, 5]]), 0)
                subscriber.confirm_head(subscriber.generation, version)
            header, new_keyframes, deltas = decode_update(b"".join(subscriber.create_update(feed.snapshot)))
            subscriber.acknowledge(1, version)
            assert not new_keyframes.items() & known_keyframes.items()
            known_keyframes |= new_keyframes
            areas = list(subscriber.areas)
            assert list(deltas.items()) == [(area, items[area].delta) for area in areas]
            assert [known_keyframes[area] for area in areas] == [keyframes[area] for area in areas]
            assert header.stale_areas == [area for area in areas if not items[area].has_frame]
            assert header.silent_areas == [area for area in areas if items[area].is_silent]
            assert header.silent_gateway_count == sum(len(items[area].silent_gateways) for area in areas)
    task.cancel()
