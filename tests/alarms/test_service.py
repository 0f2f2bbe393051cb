"""Evaluation and commands on API nodes in the test's process, with versions at as-of times that the test chooses."""

import asyncio
import contextlib

import pytest
import typer
from msgspec.structs import replace
from typer.testing import CliRunner

from gridtwin.alarms.store import HEAD_KEY
from gridtwin.api import alarms as service_module
from gridtwin.cli import alarms as alarm_commands
from gridtwin.cluster.initialization import get_profile_path, initialize_cluster
from gridtwin.cluster.layout import Layout
from gridtwin.log.blobs import BlobRef
from gridtwin.model.times import get_system_time_us, parse_time
from gridtwin.protocol.alarms import ShelveCommand
from tests.alarms.test_store import create_condition
from tests.api.harness import ApiCluster, create_system, wait_until

VERSION_INTERVAL_S = 0.25


class AlarmCluster(ApiCluster):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.time_us = get_system_time_us() - 600_000_000
        self.log.put = self._put_blob

    @property
    def manifest(self):
        return self._manifest

    @manifest.setter
    def manifest(self, manifest):
        self._manifest = manifest and replace(manifest, as_of_us=self.time_us)

    async def _put_blob(self, data, *_, **__):
        self.log.blobs.append(data)
        return BlobRef(0, 0, len(self.log.blobs) - 1, len(data))

    async def publish_loading(self, loading_percent, duration_s):
        def edit_states(states):
            states[0].branches["value"][5, 4] = loading_percent

        for _ in range(round(duration_s / VERSION_INTERVAL_S)):
            self.time_us += round(VERSION_INTERVAL_S * 1e6)
            await self.publish(edit_states=edit_states)

    async def evaluate_versions(self, node):
        """Run the node's evaluation until it reaches the head, and return the listed alarms."""
        service = self.services[node].alarms
        task = asyncio.create_task(service.run())
        try:
            await wait_until(lambda: getattr(service.store.progress, "version", 0) == self.manifest.version)
        finally:
            task.cancel()
            await asyncio.wait([task])
        return list(service.store.table.open.values())

    async def commit_conditions(self, *conditions):
        return await self.services[0].alarms.store.commit_alarms(lambda table: table.plan_conditions(conditions))

    @contextlib.asynccontextmanager
    async def serve_commands(self):
        await self.publish()
        tasks = [asyncio.create_task(services.alarms.tables.run()) for services in self.services]
        try:
            yield self.create_client("operator")
        finally:
            for task in tasks:
                task.cancel()


@pytest.fixture
def config_path(tmp_path):
    return initialize_cluster(tmp_path / "cluster", create_system(), Layout(shard_count=2, api_count=2))


@pytest.fixture
async def cluster(config_path, tmp_path, monkeypatch):
    # The choice of samples must not depend on the machine's load.
    settings = {"TAKEOVER_TIMEOUT_S": 0, "MIN_CATCH_UP_SPEED": 0, "MAX_DENSE_LAG_S": 600, "MAX_BATCH_DURATION_S": 600}
    for name, value in settings.items():
        monkeypatch.setattr(service_module, name, value)
    async with AlarmCluster(config_path, tmp_path) as cluster:
        yield cluster


async def test_successor_continues_the_on_delay(cluster):
    await cluster.publish_loading(50, 1)
    await cluster.evaluate_versions(1)
    start_us = cluster.time_us
    await cluster.publish_loading(141, 1)
    assert await cluster.evaluate_versions(0) == []
    await cluster.publish_loading(141, 1)
    await cluster.publish_loading(50, 3)
    alarms = await cluster.evaluate_versions(1)
    assert [alarm.kind for alarm in alarms] == ["overload"]
    assert parse_time(alarms[0].started_at) - start_us <= 500_000


async def test_catch_up_commits_many_samples_at_once_and_keeps_each_occurrence(cluster):
    await cluster.publish_loading(50, 1)
    await cluster.evaluate_versions(0)
    for loading_percent, duration_s in [(141, 2), (50, 7), (109, 2), (50, 7)]:
        await cluster.publish_loading(loading_percent, duration_s)
    keys, swap = [], cluster.links[1].compare_and_swap
    cluster.links[1].compare_and_swap = lambda key, *arguments: keys.append(key) or swap(key, *arguments)
    alarms = await cluster.evaluate_versions(1)
    assert keys.count(HEAD_KEY) <= 4
    assert [(alarm.state, alarm.priority) for alarm in alarms] == [("returned", "high"), ("returned", "medium")]
    assert cluster.services[1].alarms.store.table.gaps == []


async def test_sparse_catch_up_records_the_time_in_which_it_may_have_missed_an_alarm(cluster, monkeypatch):
    """Y214"""
    await cluster.publish_loading(50, 1)
    await cluster.evaluate_versions(0)
    await cluster.publish_loading(50, 20)
    violated_at_us = cluster.time_us
    await cluster.publish_loading(141, 2)
    await cluster.publish_loading(50, 20)

    async def skip_to_head(head, _):
        return head

    monkeypatch.setattr(cluster.services[1].alarms, "_choose_version", skip_to_head)
    assert await cluster.evaluate_versions(1) == []
    async with cluster.serve_commands() as client:
        listing = await client.list_alarms()
        (gap,) = listing.gaps
        assert (parse_time(gap.start), gap.max_interval_s) == (violated_at_us - 20_000_000, 42)
        assert (await client.list_alarms(after=listing.revision)).gaps == []
        assert (await client.list_alarms(after=listing.revision - 1)).gaps == [gap]


async def test_sparse_catch_up_does_not_end_an_alarm_that_was_never_normal_for_long(cluster, monkeypatch):
    await cluster.publish_loading(141, 1)
    await cluster.evaluate_versions(0)
    await cluster.publish_loading(141, 2)
    (raised,) = await cluster.evaluate_versions(1)
    for loading_percent, duration_s in [(80, 4), (141, 1.25)] * 30:
        await cluster.publish_loading(loading_percent, duration_s)
    await cluster.stop_node(0)
    await cluster.start_node(0)
    monkeypatch.setattr(service_module, "MAX_DENSE_LAG_S", 10)
    monkeypatch.setattr(service_module, "CATCH_UP_TIME_CONSTANT_S", 0.1)
    assert [(alarm.id, alarm.ended_at) for alarm in await cluster.evaluate_versions(0)] == [(raised.id, None)]
    assert cluster.services[0].alarms.store.table.gaps


async def test_alarm_ends_although_each_slow_version_is_evaluated_by_another_node(cluster):
    await cluster.publish_loading(141, 1)
    await cluster.evaluate_versions(0)
    await cluster.publish_loading(141, 2)
    states = []
    for index, loading_percent in enumerate([141] + [50] * 3 + [99] + [50] * 6):
        cluster.time_us += 3_000_000
        await cluster.publish_loading(loading_percent, VERSION_INTERVAL_S)
        states += [alarm.state for alarm in await cluster.evaluate_versions(index % 2)]
    assert states == ["unacknowledged"] * 10 + ["returned"]


async def test_repeated_shelving_has_no_effect_and_does_not_undo_a_correction(cluster):
    async with cluster.serve_commands() as client:
        (alarm,) = await cluster.commit_conditions(create_condition())
        body = {"ids": [alarm.id], "revision": alarm.revision, "reason": "first", "duration_s": 86_400}
        first = await client.request_json("POST", "/v1/alarms/shelve", body=body)
        assert await client.request_json("POST", "/v1/alarms/shelve", body=body) == first
        listed = (await client.list_alarms()).alarms
        corrected = await client.shelve_alarms(listed, reason="correction", duration_s=10)
        for duration_s in (86_400, 0):
            assert await client.request_json("POST", "/v1/alarms/shelve", body=body | {"duration_s": duration_s}) == []
        assert (await client.list_alarms()).alarms == corrected
        assert await cluster.create_client("operator").unshelve_alarms(listed) == []
        assert [item.state for item in await client.unshelve_alarms(listed)] == ["unacknowledged"]


async def test_a_clock_correction_does_not_prolong_a_shelving(cluster):
    await cluster.publish_loading(141, 1)
    await cluster.evaluate_versions(0)
    await cluster.publish_loading(141, 2)
    (alarm,) = await cluster.evaluate_versions(0)
    command = ShelveCommand(ids=[alarm.id], revision=alarm.revision, reason="known", duration_s=600)
    now_us, step_us = get_system_time_us(), 86_400_000_000
    cluster.time_us += step_us
    await cluster.publish_loading(141, VERSION_INTERVAL_S)
    await cluster.evaluate_versions(0)
    await cluster.services[0].alarms.store.commit_alarms(
        lambda table: table.plan_shelving(command, "a", now_us + step_us)
    )
    cluster.time_us -= step_us
    await cluster.publish_loading(141, VERSION_INTERVAL_S)
    (shelved,) = await cluster.evaluate_versions(0)
    assert (parse_time(shelved.shelved_until) - now_us) / 1e6 == pytest.approx(600, abs=1)


async def test_client_skips_an_unseen_escalation_among_alarms_of_a_later_list(cluster):
    async with cluster.serve_commands() as client:
        (seen,) = await cluster.commit_conditions(create_condition())
        await cluster.commit_conditions(create_condition(priority="high"))
        (later,) = await cluster.commit_conditions(create_condition(2))
        assert [alarm.id for alarm in await client.acknowledge_alarms([seen, later])] == [later.id]


@pytest.mark.parametrize("command", [["acknowledge"], ["shelve", "--minutes", "5", "--reason", "known"]])
async def test_command_line_needs_the_revision_of_an_escalation(cluster, config_path, command):
    app = typer.Typer()
    alarm_commands.register(app)

    async def run_command(alarm, *options):
        profile = str(get_profile_path(config_path, "operator"))
        arguments = ["alarms", *command, str(alarm.id), *map(str, options), "--profile", profile]
        exit_code = (await asyncio.to_thread(CliRunner().invoke, app, arguments)).exit_code
        (state,) = (item.state for item in (await client.list_alarms()).alarms if item.id == alarm.id)
        return exit_code == 0, state != "unacknowledged"

    async with cluster.serve_commands() as client:
        seen, unchanged = await cluster.commit_conditions(create_condition(), create_condition(2))
        (escalated,) = await cluster.commit_conditions(create_condition(priority="high"))
        assert await run_command(seen) == (False, False)
        assert await run_command(seen, "--revision", seen.revision) == (False, False)
        assert await run_command(seen, "--revision", escalated.revision) == (True, True)
        assert await run_command(unchanged) == (True, True)
