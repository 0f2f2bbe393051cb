"""Model changes in a running pair whose centres miss each other's changes."""

import asyncio
import dataclasses
import re
from unittest.mock import patch

import numpy as np
import pytest

from gridtwin.cli import model_changes
from gridtwin.cli.connections import create_context, run_operation
from gridtwin.model.assembly import build_system
from gridtwin.model.sensors import SensorKind
from gridtwin.model.storage import save_system
from gridtwin.model.tables import select_rows
from gridtwin.rollout.stamps import STAMP_KEY, read_stamp
from gridtwin.runtime.profile import load_gateway_profiles
from gridtwin.verification.model_edits import EditedModel
from tests.centres.support import run_command, run_pair
from tests.polling import wait_until
from tests.rollout.support import save_model


@pytest.fixture(scope="module")
def pair(small_system, tmp_path_factory):
    with run_pair(tmp_path_factory.mktemp("pair"), small_system) as pair:
        yield pair


def apply_model(pair, name, system, removed_rows, *options, rating_factor=1.0):
    branches = dataclasses.replace(system.grid.branches, rating_mva=system.grid.branches.rating_mva * rating_factor)
    sensors = select_rows(system.sensors, np.delete(np.arange(len(system.sensors)), removed_rows))
    path = pair.directory / f"model-{len(removed_rows)}-{rating_factor}"
    if not path.exists():
        save_system(build_system(dataclasses.replace(system.grid, branches=branches), sensors, 1), path)
    return run_command("model", "apply", pair.directory / name, "--model", path, *options).stdout


def count_models(pair, name):
    return len(re.findall("from version", run_command("model", "list", pair.directory / name).stdout))


def test_a_copy_ends_no_unreviewed_report_and_the_lagging_centre_does_not_change_its_partner(pair, small_system):
    """A503."""
    row = int(np.argmax(small_system.sensors.kind == SensorKind.BREAKER))

    async def list_overrides(*, enters_report=False):
        async with pair.create_client("south") as client:
            if enters_report:
                await client.report_breaker(
                    small_system.sensors.id[row].decode(), "open", reason="Seen", duration_s=900
                )
            return await client.list_overrides()

    def has_copy_failed():
        assert count_models(pair, "south") == 1
        return "did not have" in run_command("centre", "status", pair.directory / "south", check=False).stdout

    north = pair.supervisors["north"]
    north.processes.stop(["api-0"], 9)
    asyncio.run(list_overrides(enters_report=True))
    with pair.pause_nodes("south", "api"):
        north.processes.start(["api-0"])
        north.wait_until_ready()
        apply_model(pair, "north", small_system, [row])
    wait_until(has_copy_failed)
    assert len(asyncio.run(list_overrides())) == 1
    assert "keeps its newer" in apply_model(pair, "south", small_system, [row], "--end-overrides", rating_factor=1.5)
    pair.supervisors["south"].processes.stop(names := ["api-0", "api-1"], 9)  # That ends their delay of the retry.
    pair.supervisors["south"].processes.start(names)
    pair.wait_until_synchronized()
    assert [count_models(pair, name) for name in ("north", "south")] == [2, 3]


def test_a_stamp_outlasts_a_move_and_the_loss_of_the_metadata_store(pair, small_system):
    """A505."""

    async def read_stamp_us(cluster, *, deletes_record=False):
        if deletes_record and (entry := await cluster.store.get(STAMP_KEY)) is not None:
            await cluster.store.compare_and_swap(STAMP_KEY, entry.revision, None)
        return (await read_stamp(create_context(cluster))).stamp_us

    config = pair.supervisors["south"].config
    apply_model(pair, "south", small_system, [], rating_factor=2.0)
    expected_us = run_operation(config, read_stamp_us)
    run_command("shards", "move", pair.directory / "south", "--areas", 0, "--to", 1)
    assert run_operation(config, lambda cluster: read_stamp_us(cluster, deletes_record=True)) == expected_us


def test_the_repetition_of_an_interrupted_change_gives_a_new_gateway_its_credential(pair, small_system, tmp_path):
    """A609."""
    model = EditedModel(small_system.grid, small_system.sensors)
    model = model.add_sensor("v-new", "gw-new", SensorKind.VOLTAGE_PU, int(small_system.grid.buses.id[0]), 0.004)
    path = save_model(model, tmp_path / "model")
    with patch.object(model_changes, "_prepare_gateway_profiles", side_effect=EOFError), pytest.raises(EOFError):
        model_changes.apply_model(pair.directory / "south", path)
    assert "No difference" in run_command("model", "apply", pair.directory / "south", "--model", path).stdout
    assert "gw-new" in load_gateway_profiles(pair.get_profile_path("gateways", "south"))
