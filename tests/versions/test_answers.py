import asyncio

from gridtwin.log.blobs import BlobRef
from gridtwin.metadata.memory import MemoryStore
from gridtwin.versions import answers
from gridtwin.versions.answers import AnswerStore


class MemoryBlobStore:
    def __init__(self):
        self.blobs = []

    async def put(self, data):
        await asyncio.sleep(0)
        self.blobs.append(data)
        return BlobRef(0, 0, len(self.blobs) - 1, len(data))

    async def get(self, blob):
        await asyncio.sleep(0)
        return self.blobs[blob.index]


async def test_two_nodes_that_compute_different_answers_return_the_same_one():
    metadata, blobs = MemoryStore(), MemoryBlobStore()
    candidates = [bytes([index]) * 3_000_000 for index in range(3)]
    chosen = await asyncio.gather(*(AnswerStore(metadata, blobs).put_answer("key", item) for item in candidates))
    assert len(set(chosen)) == 1
    assert chosen[0] in candidates
    assert await AnswerStore(metadata, blobs).get_answer("key") == chosen[0]
    assert await AnswerStore(metadata, blobs).get_answer("other") is None


async def test_sealed_answers_stay_write_once_and_metadata_stays_small(monkeypatch):
    monkeypatch.setattr(answers, "BUCKET_COUNT", 1)
    metadata = MemoryStore()
    store = AnswerStore(metadata, MemoryBlobStore())
    for index in range(500):
        await store.put_answer(f"key-{index}", b"%d" % index)
    for index in range(0, 500, 7):
        assert await store.put_answer(f"key-{index}", b"another") == b"%d" % index
    assert len((await metadata.get("answers/0")).value) < 3000
