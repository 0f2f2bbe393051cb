"""Credentials, roles, origins, limits and the audit trail."""

import asyncio
import json
import logging

import aiohttp
import pytest
import structlog.testing

from gridtwin.api import application, audit_files, limits
from gridtwin.api.application import load_route_tables
from gridtwin.api.audit_files import AuditFiles, AuditQuery
from gridtwin.cluster.initialization import initialize_cluster
from gridtwin.cluster.layout import Layout
from gridtwin.errors import AuthenticationError
from gridtwin.model.times import format_time
from gridtwin.protocol.operator import AuditRecord
from gridtwin.protocol.subscription import decode_update
from gridtwin.runtime import rate_limits
from tests.api.harness import TIMEOUT_S, ApiCluster, wait_until

ROUTES = [route for table in load_route_tables() for route in table.routes]


def fill_path(route):
    return "/".join("1" if segment.startswith("{") else segment for segment in route.path.split("/"))


def test_only_health_documentation_static_files_and_sign_out_are_public():
    public = {(route.method, route.path) for route in ROUTES if route.role is None}
    paths = ("/", "/static/{name}", "/openapi.json", "/healthz", "/readyz")
    assert public == {("DELETE", "/v1/session"), *(("GET", path) for path in paths)}


def test_every_route_that_changes_something_needs_an_operator_and_is_audited():
    writes = [route for route in ROUTES if route.method != "GET" and route.path != "/v1/session"]
    assert writes
    assert all(route.is_audited and route.role in ("operator", "administrator") for route in writes)


async def test_every_route_refuses_a_missing_forged_or_wrong_role_credential(cluster):
    forged = cluster.sign("viewer").replace("viewer", "administrator", 1)
    lower_roles = {"viewer": "gateway", "operator": "viewer", "administrator": "operator"}
    for route in ROUTES:
        if route.role is None:
            continue
        target = (route.method, fill_path(route))
        assert (await cluster.request(*target, role=None)).status == 401, target
        assert (await cluster.request(*target, headers={"Authorization": f"Bearer {forged}"})).status == 401, target
        assert (await cluster.request(*target, role=lower_roles[route.role])).status == 403, target


async def test_cross_origin_requests_are_refused_even_with_a_credential(cluster):
    for method, path in (("GET", "/v1/session"), ("POST", "/v1/overrides"), ("OPTIONS", "/v1/state")):
        for origin in ("https://other.example", "null", "http://127.0.0.1:1"):
            response = await cluster.request(method, path, role="operator", headers={"Origin": origin})
            assert response.status == 403
            assert "Access-Control-Allow-Origin" not in response.headers
    with pytest.raises(aiohttp.WSServerHandshakeError, match="403"):
        await cluster.open_socket(origin="https://other.example")


async def test_console_of_one_api_node_may_call_another(cluster):
    response = await cluster.request("GET", "/v1/session", node=1, headers={"Origin": cluster.get_url(0)})
    assert response.status == 200
    assert response.headers["Access-Control-Allow-Origin"] == cluster.get_url(0)
    assert "Access-Control-Allow-Credentials" not in response.headers


async def test_sign_in_sets_a_strict_cookie_that_cannot_write_without_an_origin(cluster):
    (cookie,) = (await cluster.request("POST", "/v1/session", role="operator")).cookies.values()
    assert (cookie["httponly"], cookie["samesite"]) == (True, "Strict")
    headers = {"Cookie": f"{cookie.key}={cookie.value}"}
    assert (await (await cluster.request("GET", "/v1/session", role=None, headers=headers)).json())[
        "role"
    ] == "operator"
    assert (await cluster.request("POST", "/v1/overrides", role=None, headers=headers, json={})).status == 403
    assert (await cluster.request("DELETE", "/v1/session", role=None)).cookies[cookie.key]["max-age"] == "0"


async def test_revocation_closes_open_sockets_and_spares_others(cluster):
    await cluster.publish()
    viewer = cluster.create_client("viewer")
    async with viewer.subscribe() as revoked, cluster.create_client("operator").subscribe() as valid:
        await asyncio.wait_for(anext(revoked), TIMEOUT_S)
        cluster.issuer.revoke_credentials("viewer")
        with pytest.raises(AuthenticationError):
            await asyncio.wait_for(anext(revoked), TIMEOUT_S)
        with pytest.raises(AuthenticationError, match="revoked"):
            await viewer.get_status()
        await cluster.publish()
        await wait_until(lambda: valid.latest is not None and valid.latest.version == 2)


async def test_browser_authenticates_its_socket_by_subprotocol(cluster):
    await cluster.publish()
    socket = await cluster.open_socket(role=None, protocols=["gridtwin", f"credential.{cluster.sign()}"])
    assert socket.protocol == "gridtwin"
    await socket.send_json({"type": "subscribe", "request_id": 7})
    assert decode_update(await socket.receive_bytes(timeout=TIMEOUT_S))[0].request_id == 7


async def test_credential_never_reaches_the_log(cluster, caplog):
    credential = cluster.sign()
    address = cluster.nodes[0].public_address
    with caplog.at_level(logging.DEBUG), structlog.testing.capture_logs() as events:
        with pytest.raises(aiohttp.WSServerHandshakeError, match="400"):
            await cluster.open_socket(role=None, protocols=[f"credential.{credential}"])
        await cluster.request("POST", "/v1/overrides", json={})
        reader, writer = await asyncio.open_connection(address.host, address.port)
        writer.write(f"GET / HTTP/1.1\r\nAuthorization : Bearer {credential}\r\n\r\n".encode())
        assert b" 400 " in await reader.readline()
        writer.close()
    assert events
    assert credential.rpartition(".")[2] not in caplog.text + repr(events)


async def test_oversized_and_deeply_nested_bodies_are_refused(cluster):
    async def stream_body():
        yield b" " * 20_000

    for data, status in ((b" " * 20_000, 413), (stream_body(), 413), (b"[" * 8000, 400), (b"\xff", 400)):
        assert (await cluster.request("POST", "/v1/overrides", role="operator", data=data)).status == status


async def test_rate_limit_is_per_person_and_names_a_retry_delay(cluster, monkeypatch):
    bucket_type = rate_limits.TokenBucket
    monkeypatch.setattr(rate_limits, "TokenBucket", lambda limit: bucket_type(limit, lambda: 0.0))
    for _ in range(limits.BULK.burst):
        assert (await cluster.request("GET", "/v1/state?format=none")).status == 400
    response = await cluster.request("GET", "/v1/state")
    assert response.status == 429
    assert (await response.json())["error"]["retry_after_s"] == pytest.approx(1 / limits.BULK.requests_per_s)
    assert (await cluster.request("GET", "/v1/state?format=none", role="operator")).status == 400


async def test_sockets_per_person_are_limited(cluster, monkeypatch):
    monkeypatch.setattr(limits, "MAX_SOCKETS_PER_PERSON", 1)
    await cluster.open_socket()
    with pytest.raises(aiohttp.WSServerHandshakeError, match="429"):
        await cluster.open_socket()
    await cluster.open_socket(role="operator")


async def test_refused_override_is_audited_and_the_record_outlives_its_node(cluster):
    body = {"kind": "suppression", "sensor_id": "s", "reason": "line one\nline two", "duration_s": 60}
    assert (await cluster.request("POST", "/v1/overrides", json=body)).status == 403
    await cluster.stop_node(0)
    (record,) = await cluster.create_client("administrator").list_audit_records()
    assert (record.name, record.path, record.status, json.loads(record.body)) == ("viewer", "/v1/overrides", 403, body)


@pytest.mark.parametrize("torn_write", [b'\n{"id": "torn', bytes(20), bytes(20) + b'torn"}'])
def test_audit_file_with_a_torn_line_keeps_its_other_records(tmp_path, torn_write):
    path = tmp_path / "audit.jsonl"
    for record_id in "ab":
        AuditFiles(tmp_path).append_records(
            AuditRecord(id=record_id, time="", name="", role="", method="", path="", body="")
        )
        with path.open("ab") as file:
            file.write(torn_write)
    assert [record.id for record in AuditFiles(tmp_path).read_records(AuditQuery(10))] == ["b", "a"]


async def test_client_connects_over_tls(api_system, tmp_path):
    config_path = initialize_cluster(tmp_path / "cluster", api_system, Layout(shard_count=1), tls="always")
    async with ApiCluster(config_path, tmp_path) as cluster:
        await cluster.publish()
        client = cluster.create_client()
        assert client.urls[0].startswith("https://")
        async with client.subscribe() as subscription:
            assert (await asyncio.wait_for(anext(subscription), TIMEOUT_S)).version == 1
        with pytest.raises(aiohttp.ClientConnectorCertificateError):
            await cluster.request("GET", "/healthz")


async def test_a_request_whose_body_arrives_after_a_revocation_is_refused(cluster, monkeypatch):
    is_authenticated, read_body = asyncio.Event(), application._read_body

    async def signal_and_read_body(*arguments):
        is_authenticated.set()
        return await read_body(*arguments)

    async def stream_body():
        yield b" "
        await is_authenticated.wait()
        cluster.issuer.revoke_credentials("operator")
        yield json.dumps({"kind": "suppression", "sensor_id": "s", "reason": "late", "duration_s": 60}).encode()

    monkeypatch.setattr(application, "_read_body", signal_and_read_body)
    await cluster.publish()
    assert (await cluster.request("POST", "/v1/overrides", role="operator", data=stream_body())).status == 401


async def test_commands_that_are_refused_for_their_body_or_origin_are_audited(cluster, monkeypatch):
    is_answered = asyncio.Event()

    async def stream_incomplete_body():
        yield b"{"
        await is_answered.wait()

    monkeypatch.setattr(application, "BODY_TIMEOUT_S", 0.2)
    foreign = {"headers": {"Origin": "http://other.invalid"}, "json": {}}
    for options, status in (({"data": b" " * 20_000}, 413), (foreign, 403), ({"data": stream_incomplete_body()}, 400)):
        assert (await cluster.request("POST", "/v1/overrides", role="operator", **options)).status == status
    is_answered.set()
    records = await cluster.create_client("administrator").list_audit_records()
    assert sorted((record.name, record.status) for record in records) == [("operator", n) for n in (400, 403, 413)]


@pytest.mark.parametrize("max_file_bytes", [3000, 10**6])
def test_audit_pages_skip_no_request_that_overlaps_others_or_has_their_time(tmp_path, monkeypatch, max_file_bytes):
    monkeypatch.setattr(audit_files, "MAX_FILE_BYTES", max_file_bytes)
    monkeypatch.setattr("os.fsync", lambda _: None)
    files, numbers = AuditFiles(tmp_path), range(60)
    for first in numbers[::12]:  # Twelve requests begin, three at a time, and end in the reverse order.
        group = numbers[first : first + 12]
        for number, status in (*((n, None) for n in group), *((n, 200) for n in reversed(group))):
            time = format_time(10**15 + 500 * (number // 3))
            files.append_records(
                AuditRecord(id=str(number), time=time, name="", role="", method="", path="", body="", status=status)
            )
    listed = []
    while page := files.read_records(AuditQuery(5, before=listed[-1].time if listed else None)):
        listed += audit_files.merge_records(page, AuditQuery(5))
    assert sorted((int(record.id), record.status) for record in listed) == [(number, 200) for number in numbers]
