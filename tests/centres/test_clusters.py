"""A running pair with gateways. The first centre has had a model change, so the second starts with permanent keys."""

import asyncio
import dataclasses

import numpy as np
import pytest

from gridtwin.api.routes import partner
from gridtwin.client.operator import OperatorClient
from gridtwin.errors import AuthenticationError, CentreChangedError
from gridtwin.model.assembly import build_system
from gridtwin.model.sensors import SensorKind
from gridtwin.model.storage import save_system
from gridtwin.model.tables import select_rows
from gridtwin.model.times import get_system_time_us
from gridtwin.runtime.profile import load_profile
from tests.centres.support import NAMES, run_command, run_pair
from tests.console.field import MARKUP_NAME, TRIGGER_NAME, create_system, find_branch
from tests.console.pages import get_breaker_id
from tests.rollout.support import SteadyField, wait_until


@pytest.fixture(scope="module")
def system():
    return create_system()


def apply_model(system, cluster_directory, removed_count, rating_factor=1.0):
    """Apply `system` without its first voltage sensors."""
    sensors, branches = system.sensors, system.grid.branches
    rows = np.delete(np.arange(len(sensors)), np.flatnonzero(sensors.kind == SensorKind.VOLTAGE_PU)[:removed_count])
    branches = dataclasses.replace(branches, rating_mva=branches.rating_mva * rating_factor)
    path = cluster_directory.parent / f"model-{removed_count}-{rating_factor}"
    save_system(build_system(dataclasses.replace(system.grid, branches=branches), select_rows(sensors, rows), 1), path)
    run_command("model", "apply", cluster_directory, "--model", path)


@pytest.fixture(scope="module")
def pair(system, tmp_path_factory):
    directory = tmp_path_factory.mktemp("pair")
    with run_pair(directory, system, prepare_first=lambda _: apply_model(system, directory / "north", 1)) as pair:
        yield pair


@pytest.fixture
async def field(system, pair, tmp_path):
    async with SteadyField(system, pair.supervisors["north"].config_path, tmp_path).run() as field:
        for name in NAMES:
            async with pair.create_client(name) as client:
                await wait_until(lambda client=client: is_current(client))
        yield field


@pytest.fixture
async def north(pair):
    async with pair.create_client("north") as client:
        yield client


@pytest.fixture
async def south(pair):
    async with pair.create_client("south") as client:
        yield client


async def is_current(client):
    status = await client.get_status()
    return not (status.stale or status.silent_gateway_count or status.pair.overrides_may_be_outdated)


async def list_reports(client):
    return {
        (item.sensor.sensor_id, item.position, item.author, item.created_at) for item in await client.list_overrides()
    }


async def test_a_crew_report_is_at_both_centres_once_acknowledged_and_either_can_withdraw_it(field, north, south):
    breaker_id = (await north.get_model()).breakers.id[0]
    report = await north.report_breaker(breaker_id, "closed", reason="Seen", duration_s=600)
    expected = {(breaker_id, "closed", "operator", report.created_at)}

    async def has_reports(client, reports):
        return await list_reports(client) == reports

    assert await has_reports(south, expected) or not report.is_copied  # On a starved machine the copy can be late.
    await wait_until(lambda: has_reports(south, expected))
    await south.withdraw_override("breaker_position", breaker_id, reason="Left", created_at=report.created_at)
    await wait_until(lambda: has_reports(north, set()))
    assert await list_reports(south) == set()


async def test_a_centre_that_misses_a_withdrawal_warns_until_it_has_it(pair, field, north, south):
    breaker_id = (await north.get_model()).breakers.id[1]
    await north.report_breaker(breaker_id, "closed", reason="Seen", duration_s=600)
    await wait_until(lambda: list_reports(south))
    with pair.pause_nodes("south", "api"):
        await north.list_overrides()  # By then north has answered the last pull.
        withdrawal = await north.withdraw_override("breaker_position", breaker_id, reason="Left")
        assert withdrawal.is_copied is False
        pair.supervisors["north"].pause_node("api-0")
    try:
        assert (await south.get_update()).overrides_may_be_outdated
        assert (await south.export_state("csv")).status.pair.overrides_may_be_outdated
        assert [item.may_be_outdated for item in await south.list_overrides()] == [True]
    finally:
        pair.supervisors["north"].resume_node("api-0")
    await wait_until(lambda: is_current(south))
    assert await list_reports(south) == set()


async def test_an_overruling_reaches_a_centre_that_lacks_its_readings(system, field, north, south):
    breaker_id = get_breaker_id(system, find_branch(system, TRIGGER_NAME))
    for client in field.clients.values():
        client._deliveries["south"].close_links()
    await north.report_breaker(breaker_id, "open", reason="Seen at the wrong bay", duration_s=600)

    async def fetch_overruling_time(client):
        return next((item.overruled_at for item in await client.list_overrides()), None)

    assert await wait_until(lambda: fetch_overruling_time(south)) == await fetch_overruling_time(north)
    await north.withdraw_override("breaker_position", breaker_id, reason="Wrong")
    await wait_until(lambda: is_empty(south))


async def is_empty(client):
    return not await client.list_overrides()


async def test_alarm_commands_are_copied_both_ways(field, north, south):
    async def find_alarm(client, state=None):
        alarms = (await client.list_alarms()).alarms
        return next((item for item in alarms if item.name == MARKUP_NAME and state in (None, item.state)), None)

    await wait_until(lambda: find_alarm(south))
    await north.acknowledge_alarms([await wait_until(lambda: find_alarm(north, "unacknowledged"))])
    alarm = await wait_until(lambda: find_alarm(south, "acknowledged"))
    await south.shelve_alarms([alarm], reason="Under review", duration_s=600)
    alarm = await wait_until(lambda: find_alarm(north, "shelved"))
    assert (alarm.shelved_by, alarm.shelf_reason) == ("operator", "Under review")
    await north.unshelve_alarms([alarm])
    await wait_until(lambda: find_alarm(south, "unacknowledged"))


async def is_accepted(profile):
    async with OperatorClient(profile) as client:
        try:
            return bool(await client.request_json("GET", "/v1/session"))
        except AuthenticationError:
            return False


async def test_credentials_revocations_and_sign_outs_are_copied(pair, tmp_path):
    async def is_refused(profile):
        return not await is_accepted(profile)

    path = tmp_path / "ada.toml"
    run_command("credentials", "issue", pair.directory / "south", "ada", "--role=operator", "--output", path)
    profiles = load_profile(path).split_centres()
    assert list(profiles) == ["south", "north"]
    await wait_until(lambda: is_accepted(profiles["north"]))
    async with OperatorClient(profiles["north"]) as client:
        credential = (await client.request_json("POST", "/v1/session"))["credential"]
    sessions = {
        name: type(item)(item.addresses, credential, item.ca_certificate, item.tls) for name, item in profiles.items()
    }
    async with OperatorClient(sessions["south"]) as client:
        assert (await client.request_json("GET", "/v1/session"))["name"] == "ada"
        await client.request("DELETE", "/v1/session")
    await wait_until(lambda: is_refused(sessions["north"]))
    run_command("credentials", "revoke", pair.directory / "north", "ada")
    await wait_until(lambda: is_refused(profiles["south"]))


@pytest.mark.parametrize("route", partner.routes.routes, ids=lambda route: route.path)
async def test_a_person_cannot_call_what_is_for_the_partner(pair, route):
    async with pair.create_client("north", "administrator") as client:
        with pytest.raises(AuthenticationError, match="only the API nodes of the partner"):
            await client.request(route.method, route.path)


async def raise_alarm(field, client):
    """Stop one gateway until `client` lists an alarm, which stays listed until it is acknowledged."""

    async def has_alarms():
        return bool((await client.list_alarms()).alarms)

    gateway_id, gateway = field.clients.popitem()
    await gateway.close()
    await wait_until(has_alarms)
    await field.start_gateway(gateway_id)


async def test_a_lost_centre_is_left_and_catches_up_on_its_return(system, pair, field, north, south, tmp_path):
    await raise_alarm(field, north)
    start_us, changes = get_system_time_us(), []
    async with (
        pair.create_client(on_centre_change=lambda *names: changes.append(names)) as client,
        client.subscribe() as updates,
    ):
        first = await anext(updates)
        alarms = (await client.list_alarms()).alarms
        assert alarms
        assert (first.centre, first.is_centre_change) == ("north", False)
        pair.kill_centre("north")
        while (update := await anext(updates)).centre == "north":
            pass
        assert (update.centre, update.is_centre_change, changes) == ("south", True, [("north", "south")])
        assert (await client.get_status()).pair.centre == "south"
        with pytest.raises(CentreChangedError):
            await client.get_state(version=first.version)
        with pytest.raises(CentreChangedError):
            await client.acknowledge_alarms(alarms)
        stored = await client.get_centre_client(update.centre).get_version(update.version)
        assert stored.version == update.version
        breaker_id = (await client.get_model()).breakers.id[2]
        assert (await client.report_breaker(breaker_id, "closed", reason="Seen", duration_s=600)).is_copied is False
    arguments = "--profile", pair.get_profile_path(), "--output", tmp_path / "state.json"
    assert "this answer is from south" in (await asyncio.to_thread(run_command, "export", *arguments)).stdout
    await asyncio.to_thread(apply_model, system, pair.directory / "south", 0, 1.01)
    end_us = get_system_time_us()

    await asyncio.to_thread(pair.start_centre, "north")
    await asyncio.to_thread(pair.wait_until_synchronized)
    assert await list_reports(north) == await list_reports(south) != set()
    assert (await north.get_model()).branches.rating_mva == (await south.get_model()).branches.rating_mva

    async def has_same_readings():
        results = [await client.get_checksums(start_us, end_us, end_us - start_us) for client in (north, south)]
        return results[0].tolist() == results[1].tolist() and results[0]["count"].all()

    await wait_until(has_same_readings)
    assert not any(centre.dropped_reading_count for client in field.clients.values() for centre in client.centres)
