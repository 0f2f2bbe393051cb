"""Signing out ends a session on every API node."""

import asyncio

import pytest

from gridtwin.cluster.rotation import begin_rotation, finish_rotation
from gridtwin.errors import AuthenticationError
from gridtwin.metadata.memory import MemoryStore
from gridtwin.protocol.subscription import CLOSE_UNAUTHENTICATED
from gridtwin.runtime.credential_records import MAX_ENDED_SESSION_COUNT, CredentialRecords
from gridtwin.runtime.credentials import Principal
from gridtwin.runtime.security import Security
from tests.api.harness import TIMEOUT_S


async def sign_in(cluster, role="operator", cookie=None):
    """Return the headers of the browser's cookie, and those of a tab that has loaded the console."""
    response = await cluster.request("POST", "/v1/session", role=role, headers=cookie)
    (morsel,) = response.cookies.values()
    cookie = {"Cookie": f"{morsel.key}={morsel.value}", "Origin": cluster.get_url()}
    return cookie, {"Authorization": f"Bearer {(await response.json())['credential']}"}


async def get_status(cluster, headers, node=0):
    return (await cluster.request("GET", "/v1/session", role=None, node=node, headers=headers)).status


async def test_sign_out_ends_every_tab_on_every_node_and_no_other_session(cluster):
    await cluster.stop_node(1)
    cluster.security = Security.from_config(cluster.config)
    await cluster.start_node(1)
    cookie, first_tab = await sign_in(cluster)
    cookie, second_tab = await sign_in(cluster, cookie=cookie)
    _, other_browser = await sign_in(cluster)
    socket = await cluster.session.ws_connect(cluster.get_url(1) + "/v1/subscribe", headers=first_tab)

    assert (await cluster.request("DELETE", "/v1/session", role=None, headers=cookie)).status == 200

    assert (await socket.receive(TIMEOUT_S)).data == CLOSE_UNAUTHENTICATED
    for node in (0, 1):
        for headers in (cookie, first_tab, second_tab):
            assert await get_status(cluster, headers, node) == 401
        assert await get_status(cluster, other_browser, node) == 200
    assert (await cluster.request("GET", "/v1/session", role="operator")).status == 200
    restarted = Security.from_config(cluster.config).credentials
    await restarted.records.refresh_if_changed(cluster.store)
    with pytest.raises(AuthenticationError, match="signed out"):
        restarted.authenticate(first_tab["Authorization"].split()[1])


async def test_another_persons_sign_in_ends_the_browsers_session(cluster):
    cookie, tab = await sign_in(cluster)
    await sign_in(cluster, "viewer", cookie)
    assert await get_status(cluster, tab) == 401


async def test_a_cookie_with_a_persons_own_credential_is_refused(cluster):
    assert await get_status(cluster, {"Cookie": f"{cluster.services[0].access.cookie_name}={cluster.sign()}"}) == 401


async def test_no_ended_session_returns_when_the_list_is_full_and_revocation_ends_all(cluster):
    store, verifier, nodes = MemoryStore(), cluster.security.credentials, [CredentialRecords() for _ in range(2)]
    cluster.sign("viewer", "ada")
    sessions = [Principal("viewer", "ada", 0, number) for number in range(1, MAX_ENDED_SESSION_COUNT + 50)]
    for session in sessions[:-1]:
        nodes[session.session_id % 2].end_session(session)
    await asyncio.gather(*(records.save_changes(store) for records in nodes))
    await verifier.records.refresh_if_changed(store)
    assert [session for session in sessions if not verifier.is_revoked(session)] == sessions[-1:]
    assert not verifier.is_revoked(Principal("viewer", "ada"))
    cluster.issuer.revoke_credentials("ada")
    assert verifier.is_revoked(sessions[-1])


async def test_finishing_a_rotation_ends_the_sessions_that_the_earlier_credentials_began(cluster):
    old_credential = cluster.sign("operator")
    registry, credentials = begin_rotation(cluster.security.credentials.registry)
    cluster.issuer.change_registry(lambda _: registry)
    new_credential = next(item for item in credentials if item.startswith("gt1.operator."))
    parents = [{"Authorization": f"Bearer {item}"} for item in (old_credential, new_credential, old_credential)]
    sessions = [(await sign_in(cluster, None, headers))[1] for headers in parents]
    await cluster.request("DELETE", "/v1/session", role=None, headers=sessions[2])
    assert [await get_status(cluster, headers) for headers in sessions] == [200, 200, 401]
    cluster.issuer.change_registry(finish_rotation)
    assert [await get_status(cluster, headers) for headers in sessions] == [401, 200, 401]
