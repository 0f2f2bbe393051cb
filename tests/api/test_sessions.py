"""Signing out ends a session on every API node."""

import asyncio

import pytest

from gridtwin.cluster import key_rotation
from gridtwin.errors import AuthenticationError
from gridtwin.metadata.memory import MemoryStore
from gridtwin.protocol.subscription import CLOSE_UNAUTHENTICATED
from gridtwin.runtime.credentials import MAX_ENDED_SESSION_COUNT, CredentialRegistry, Principal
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
    await restarted.refresh_if_changed(cluster.store)
    with pytest.raises(AuthenticationError, match="signed out"):
        restarted.authenticate(first_tab["Authorization"].split()[1])


async def test_another_persons_sign_in_ends_the_browsers_session(cluster):
    cookie, tab = await sign_in(cluster)
    await sign_in(cluster, "viewer", cookie)
    assert await get_status(cluster, tab) == 401


async def test_a_cookie_with_a_persons_own_credential_is_refused(cluster):
    assert await get_status(cluster, {"Cookie": f"{cluster.services[0].access.cookie_name}={cluster.sign()}"}) == 401


async def test_no_ended_session_returns_when_the_list_is_full_and_revocation_ends_all():
    store, registries = MemoryStore(), [CredentialRegistry(b"key") for _ in range(3)]
    sessions = [Principal("viewer", "ada", 0, number) for number in range(1, MAX_ENDED_SESSION_COUNT + 50)]
    for session in sessions[:-1]:
        registries[session.session_id % 2].end_session(session)
    await asyncio.gather(*(registry.save_ended_sessions(store) for registry in registries))
    await registries[2].refresh_if_changed(store)
    assert [session for session in sessions if not registries[2].is_revoked(session)] == sessions[-1:]
    assert not registries[2].is_revoked(Principal("viewer", "ada"))
    await registries[2].revoke(store, "ada")
    assert registries[2].is_revoked(sessions[-1])


async def test_retiring_a_key_ends_the_sessions_that_its_credentials_began(cluster):
    async def restart_node():
        await cluster.stop_node(0)
        cluster.security = Security.from_config(cluster.config)
        await cluster.start_node(0)

    old_headers, paths = {"Authorization": f"Bearer {cluster.sign('operator')}"}, cluster.security.paths
    key_rotation.add_key(paths)
    key_rotation.switch_key(paths)
    await restart_node()
    sessions = [(await sign_in(cluster, None, old_headers))[1], (await sign_in(cluster))[1]]
    assert [await get_status(cluster, headers) for headers in sessions] == [200, 200]
    key_rotation.retire_key(paths)
    await restart_node()
    assert [await get_status(cluster, headers) for headers in sessions] == [401, 200]
