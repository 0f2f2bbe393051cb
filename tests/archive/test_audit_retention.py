"""With `audit_retention_s`, old audit files are deleted from the disks and the archive; without it, none is."""

import pytest
from msgspec.structs import replace

from gridtwin.api import audit, audit_files
from gridtwin.api.audit_files import AuditFiles, AuditQuery
from gridtwin.cluster.initialization import initialize_cluster
from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.log.clock_history import ClockHistory, GetClockHistory
from gridtwin.log.object_stores import DirectoryObjectStore, VerifiedObjects
from gridtwin.model.times import format_time
from gridtwin.protocol.operator import AuditRecord
from gridtwin.runtime.config import LogConfig
from tests.archive.test_audit_copies import nodes  # noqa: F401
from tests.archive.test_restored_gateways import LAYOUT

DAY_US = 86_400 * 10**6


def format_day(day):
    return format_time(day * DAY_US)


def create_record(day):
    fields = {"name": "ada", "role": "operator", "method": "POST", "path": "/", "body": "", "status": 200}
    return AuditRecord(id=format_day(day), time=format_day(day), **fields)


def list_ids(files):
    return [record.id for record in files.read_records(AuditQuery(100))]


@pytest.mark.parametrize("marker", [None, b"", b'0000\n"1970-01-01T00:00:00.000"'], ids=["new", "of_0.4.0", "damaged"])
def test_files_and_objects_expire_by_their_newest_record(tmp_path, monkeypatch, marker):
    monkeypatch.setattr(audit_files, "MAX_FILE_BYTES", 1)
    (tmp_path / "archive").mkdir()
    objects = VerifiedObjects([DirectoryObjectStore(tmp_path / "archive")])
    objects.create_markers()
    files = AuditFiles(tmp_path / "api-0", lambda: objects)
    for days in ([1], [2, 90], [3], [4], [5], [6]):
        files.append_records(*map(create_record, days))
    for number in (1, 2, 3):
        files.archive_file(number, objects)
    for path in tmp_path.glob("api-0/*.archived") if marker is not None else ():
        path.write_bytes(marker)
    position = files.get_position()
    files.expire_files(format_day(5), format_day(2), lambda: objects)
    assert list_ids(files) == [format_day(day) for day in (90, 6, 5, 2)]
    assert sorted(path.name[:6] for path in tmp_path.glob("archive/audit/*/*")) == ["000002", "000003"]
    assert len({files.list_checksums()[number] for number in (1, 3, 4)}) == 1
    restarted = AuditFiles(tmp_path / "api-0", lambda: objects)
    restarted.expire_files(format_day(100), format_day(100), lambda: objects)
    assert list_ids(restarted) == [format_day(6)]
    assert restarted.get_position() == position
    assert not restarted.list_local_numbers(float("inf"))
    assert not [*tmp_path.glob("archive/audit/*/*"), *tmp_path.glob("api-0/*.archived")]


async def test_age_is_that_of_the_log_and_a_new_disk_copies_what_is_left(nodes, monkeypatch):  # noqa: F811
    monkeypatch.setattr(audit_files, "MAX_FILE_BYTES", 1)
    monkeypatch.setattr(audit, "COPY_INTERVAL_S", 0.02)
    nodes.start_node(0)
    await nodes.append_records(0, [format_day(day) for day in (1, 2, 8, 9)])
    log = nodes.logs[0]
    log._list_log_nodes = lambda: [server.address for server in nodes.servers]
    # The cluster has run for ten days, and then its clock has jumped by years.
    history = ClockHistory([(0, 10 * DAY_US), (1000 * DAY_US, 1)])
    nodes.servers[0].register(GetClockHistory, lambda _: history)
    nodes.servers[1].register(GetClockHistory, lambda _: ClockHistory())
    await log.expire_files()
    log._config = replace(log._config, audit_retention_s=5 * 86_400.0)
    with pytest.raises(UnavailableError, match="expected at least 2"):
        await log.expire_files()
    assert len(list_ids(log._trails.own_files)) == 4
    nodes.servers[1].handlers.clear()
    nodes.servers[1].register(GetClockHistory, lambda _: history)
    await log.expire_files()
    nodes.start_node(1)
    for index in (0, 1):
        await nodes.wait_for_local_records(index, [format_day(9), format_day(8)])


@pytest.mark.parametrize("retention_s", [None, 1001.0])
def test_audit_records_cannot_expire_before_the_log(small_system, tmp_path, retention_s):
    log = LogConfig(retention_s=retention_s, audit_retention_s=1000.0)
    with pytest.raises(InvalidInputError, match="audit_retention_s=1000"):
        initialize_cluster(tmp_path, small_system, LAYOUT, log=log)
