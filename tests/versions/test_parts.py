"""What a worker stores for each attempt."""

import asyncio
from unittest.mock import Mock

from gridtwin.log.blobs import BlobRef
from gridtwin.model.state import create_unknown_state
from gridtwin.pipeline.parts import KEYFRAME_INTERVAL, MAX_KEYFRAME_DELAY, RESULT_PASS_COUNT, PartWriter
from gridtwin.simulator.synthetic import create_synthetic_grid


class BlobList(list):
    async def put(self, data):
        self.append(data)
        return BlobRef(0, 0, len(self), len(data))


async def store_part(writer, checkpoint=b"", cut=b"", is_urgent=False):
    return await writer.store_part(
        {0: create_unknown_state(2, 1, 2)}, {0: None}, {0: cut}, {0: checkpoint}, {}, is_urgent
    )


def create_writer(blobs, readers=()):
    return PartWriter(blobs, readers, create_synthetic_grid(100, 1), 0.0, [0])


async def test_an_unchanged_part_is_stored_once_and_still_has_the_new_cut():
    blobs = BlobList()
    writer = create_writer(blobs)
    parts = [await store_part(writer, cut=b"%d" % index) for index in range(5)]
    assert [part.blob.index for part in parts] == [1, 2, 2, 2, 2]
    assert parts[-1].cuts == (b"4",)
    assert (await store_part(writer, b"verdict")).blob.index == 3


async def test_an_unchanged_part_is_stored_again_with_each_keyframe():
    """Retention may delete any blob that is older than a version's keyframes."""
    writer = create_writer(BlobList())
    parts = [await store_part(writer) for _ in range(2 * KEYFRAME_INTERVAL + 2)]
    assert all(part.blob >= part.keyframe_blob for part in parts)
    assert len({part.keyframe_blob for part in parts}) == 3


async def test_keyframes_wait_for_a_part_that_is_not_urgent_but_not_for_ever():
    for urgent_count, expected_delay in ((KEYFRAME_INTERVAL + 2, 3), (2 * KEYFRAME_INTERVAL, MAX_KEYFRAME_DELAY)):
        writer = create_writer(BlobList())
        parts = [await store_part(writer, is_urgent=index < urgent_count) for index in range(KEYFRAME_INTERVAL + 20)]
        indices = [index for index, part in enumerate(parts) if part.blob == part.keyframe_blob]
        assert indices == [0, KEYFRAME_INTERVAL - 1 + expected_delay]


async def test_api_nodes_get_a_part_after_its_result():
    blobs, reader = BlobList(), Mock(unsent_bytes=0)
    part = await store_part(create_writer(blobs, [reader]))
    reader.notify.assert_not_called()
    for _ in range(RESULT_PASS_COUNT + 1):
        await asyncio.sleep(0)
    message = reader.notify.call_args.args[0]
    assert (message.blob, message.data) == (part.blob, blobs[0])
