"""A log of blobs in memory."""

from gridtwin.log.blobs import BlobRef
from gridtwin.log.marked_blobs import AuditBlobs, create_audit_mark, create_count_mark


class MemoryBlobs:
    """Stands in for BlobStore. Every blob is in stream 0 of shard 0."""

    def __init__(self):
        self.blobs, self.tags, self.marks = [], [], []

    def add_blob(self, data, tag=0, mark=0):
        for items, item in ((self.blobs, data), (self.tags, tag), (self.marks, mark)):
            items.append(item)
        return BlobRef(0, 0, len(self.blobs) - 1, len(data))

    async def put(self, data, timeout_s=5.0, *, tag=0, mark=0):
        return self.add_blob(data, tag, mark)

    async def get(self, reference):
        return self.blobs[reference.index]

    async def find_highest_tag(self):
        return max([0, *self.tags])

    async def read_audit_blobs(self, shard, start_indexes):
        indexes = range(start_indexes.get(0, 0), len(self.blobs) if shard == 0 else 0)
        payloads = [self.blobs[i] for i in indexes if create_count_mark(0) < self.marks[i] <= create_audit_mark(0)]
        return AuditBlobs(payloads, {0: indexes.stop}, True)
