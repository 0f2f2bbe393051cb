"""An S3 archive without the permission to list, and with Object Lock."""

import asyncio
import base64
import hashlib
from collections import Counter
from unittest.mock import MagicMock

import pytest
import urllib3
from aiohttp import web
from xxhash import xxh3_64_intdigest

from gridtwin.errors import UnavailableError
from gridtwin.log.archive import open_archive_objects, require_safe_archive
from gridtwin.log.budget import DiskBudget
from gridtwin.log.object_stores import MissingObjectError, VerifiedObjects, open_object_store
from gridtwin.log.segment import CorruptSegmentError
from gridtwin.runtime.config import LogConfig
from tests.archive.support import NAMES, append_segments, archive_all, check_payloads
from tests.log.harness import LogCluster


async def test_a_locked_bucket_gets_each_object_once(tmp_path, s3):
    settings = {"archive": "s3://readings/grid", "archive_endpoint_url": s3.url, "archive_after_s": 0}
    async with LogCluster(tmp_path, archive_is_redundant=True, **settings) as cluster:
        written = await append_segments(cluster)
        await archive_all(cluster)
        await cluster.stop("a0")
        cluster.wipe("a0")
        await cluster.start("a0")
        await check_payloads(cluster, written, NAMES)
    keys = [item["Key"] for item in s3.client.list_object_versions(Bucket="readings", Prefix="grid/shard")["Versions"]]
    assert set(Counter(keys).values()) == {1}
    assert s3.client.head_object(Bucket="readings", Key=keys[0])["ObjectLockMode"] == "COMPLIANCE"


@pytest.fixture
async def strict_bucket(s3_environment):
    """Answers as Amazon documents it for a locked bucket and no s3:ListBucket. SeaweedFS is more lenient in both."""
    objects, state = {}, {"is_permitted": True, "denied_methods": ()}

    def refuse(status, code):
        return web.Response(status=status, text=f"<Error><Code>{code}</Code></Error>")

    async def handle_request(request):
        body = await request.read()
        if not state["is_permitted"] or (request.method != "PUT" and request.path not in objects):
            return refuse(403, "AccessDenied")
        if request.method in state["denied_methods"] and request.path.endswith("/key"):
            return refuse(403, "AccessDenied")
        if request.method != "PUT":
            return web.Response(body=objects[request.path])
        if request.headers.get("Content-MD5") != base64.b64encode(hashlib.md5(body).digest()).decode():
            return refuse(400, "InvalidRequest")
        if request.path in objects and request.headers.get("If-None-Match") == "*":
            return refuse(412, "PreconditionFailed")
        objects[request.path] = body
        return web.Response()

    application = web.Application()
    application.router.add_route("*", "/{key:.*}", handle_request)
    runner = web.AppRunner(application)
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    yield f"http://127.0.0.1:{runner.addresses[0][1]}", objects, state
    await runner.cleanup()


async def test_status_403_means_missing_only_while_the_marker_is_readable(strict_bucket):
    url, stored, state = strict_bucket

    def use_bucket():
        objects = VerifiedObjects([open_object_store("s3://bucket/grid", url)])
        objects.create_markers()
        assert not objects.has_object("key")
        with pytest.raises(MissingObjectError):
            objects.verify_object("key", 0)
        objects.write_bytes("key", b"content")
        stored["/bucket/grid/key"] = b"damaged"
        objects.write_bytes("key", b"content")
        assert stored["/bucket/grid/key"] == b"content"
        state["is_permitted"] = False
        with pytest.raises(UnavailableError, match="403") as raised:
            objects.has_object("key")
        assert not isinstance(raised.value, MissingObjectError)

    await asyncio.to_thread(use_bucket)


async def test_transfers_that_use_no_local_disk_leave_its_budget_unused(strict_bucket, monkeypatch):
    objects, budget = VerifiedObjects([open_object_store("s3://bucket/grid", strict_bucket[0])]), DiskBudget()
    monkeypatch.setattr(budget, "reserve_chunk", reserve_chunk := MagicMock())
    data = bytes(600_000)
    await asyncio.to_thread(objects.create_markers)
    await budget.run_in_thread(objects.write_bytes, "key", data)
    assert not reserve_chunk.called
    await budget.run_in_thread(objects.read_bytes, "key", xxh3_64_intdigest(data))
    assert reserve_chunk.called
    budget.close()


@pytest.mark.parametrize("denied_methods", [["GET"], ["GET", "HEAD"]])
async def test_a_denied_read_does_not_count_as_damage(strict_bucket, denied_methods):
    url, _, state = strict_bucket
    objects = VerifiedObjects([open_object_store("s3://bucket/grid", url)])
    await asyncio.to_thread(objects.create_markers)
    await asyncio.to_thread(objects.write_bytes, "key", b"content")
    state["denied_methods"] = denied_methods
    with pytest.raises(UnavailableError) as raised:
        await asyncio.to_thread(objects.read_bytes, "key", xxh3_64_intdigest(b"content"))
    assert not isinstance(raised.value, CorruptSegmentError)
    assert "denied" in str(raised.value).lower()


async def test_a_tls_error_within_a_body_is_an_outage(strict_bucket, monkeypatch):
    objects = VerifiedObjects([open_object_store("s3://bucket/grid", strict_bucket[0])])
    await asyncio.to_thread(objects.create_markers)
    await asyncio.to_thread(objects.write_bytes, "key", b"content")
    monkeypatch.setattr(urllib3.HTTPResponse, "read", MagicMock(side_effect=urllib3.exceptions.SSLError("bad MAC")))
    with pytest.raises(UnavailableError, match="bad MAC") as raised:
        await asyncio.to_thread(objects.verify_object, "key", xxh3_64_intdigest(b"content"))
    assert not isinstance(raised.value, CorruptSegmentError)


@pytest.mark.parametrize("mirror", ["s3://other/grid", "s3://bucket/grid/"])
async def test_a_mirror_on_the_same_server_is_no_second_copy(strict_bucket, tmp_path, mirror):
    config = LogConfig(
        archive="s3://bucket/grid",
        archive_mirror=mirror,
        archive_endpoint_url=strict_bucket[0],
        archive_is_redundant=False,
    )
    with pytest.raises(UnavailableError, match="local copies are kept"):
        await asyncio.to_thread(require_safe_archive, open_archive_objects(config), config, tmp_path)


def test_a_server_of_unknown_redundancy_replaces_no_local_copy(tmp_path, s3):
    config = LogConfig(archive="s3://readings/unknown", archive_endpoint_url=s3.url)
    with pytest.raises(UnavailableError, match="local copies are kept"):
        require_safe_archive(open_archive_objects(config), config, tmp_path)


def test_a_server_from_the_environment_does_not_count_as_redundant(s3, tmp_path, monkeypatch):
    monkeypatch.setenv("AWS_ENDPOINT_URL", s3.url)
    config = LogConfig(archive="s3://readings/grid")
    with pytest.raises(UnavailableError, match="local copies are kept"):
        require_safe_archive(open_archive_objects(config), config, tmp_path)
