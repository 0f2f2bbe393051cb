"""Random model changes, a restore and other changes: a reading is stored only under the definition of its report."""

import functools
import random
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from gridtwin.client.gateway_translation import Translation
from gridtwin.errors import InvalidInputError
from gridtwin.ingest.points import GatewayPoints
from gridtwin.ingest.server import IngestServer
from gridtwin.model.sensors import SensorKind
from gridtwin.protocol import gateway as wire
from gridtwin.protocol import sensor_table
from gridtwin.protocol.batch import READING_DTYPE, create_batches
from gridtwin.rollout.successor import build_successor
from gridtwin.verification.model_edits import EditedModel
from tests.telemetry.support import create_system, get_gateway

SCHEDULE_COUNT = 60
KINDS = SensorKind.P_FLOW_MW, SensorKind.Q_FLOW_MVAR, SensorKind.VOLTAGE_PU
MEANINGS = [(kind, element) for kind in KINDS for element in (0, 1)]
"""The element is an end of the first branch, or one of two circuits that are added beside it."""


@functools.cache
def apply_changes(changes):
    """A change is the meaning of "x", and that of "y"; None omits the sensor. A circuit exists while it has one."""
    if not changes:
        return create_system()
    first, meanings = create_system(), dict(zip("xy", changes[-1], strict=True))
    model, branches = EditedModel(first.grid, first.sensors), first.grid.branches
    bus_ids = first.grid.buses.id[[branches.from_bus_index[0], branches.to_bus_index[0]]].tolist()
    previous = apply_changes(changes[:-1])
    used = {meaning[1] for change in changes for meaning in change if meaning and meaning[0] != SensorKind.VOLTAGE_PU}
    for element in sorted(used):
        model = model.add_open_line(9000 + element, *bus_ids, reactance_pu=0.5 + element)
    for sensor_id, (kind, element) in (item for item in meanings.items() if item[1]):
        element_id = bus_ids[element] if kind == SensorKind.VOLTAGE_PU else 9000 + element
        model = model.add_sensor(sensor_id, "gw-a", kind, element_id, 1.0)
    return build_successor(previous, model.grid, model.sensors)


def list_meanings(changes):
    """Return the (ID, meaning) of each wire index, by following the tables, without any definition."""
    meanings = []
    for count in range(len(changes) + 1):
        points = GatewayPoints(apply_changes(changes[:count]))
        ids = points.create_table(points.gateway_keys["gw-a"]).ids[len(meanings) :]
        meanings += [(name, changes[count - 1]["xy".index(name)] if count else None) for name in ids]
    return meanings


def create_server(system, restore_id="restored"):
    def refuse(error):
        raise error

    server = SimpleNamespace(_points=GatewayPoints(system), _restore_id=restore_id, _may_be_behind=bool)
    server._refuse_unknown = refuse
    return lambda hello: IngestServer._check_sensor_table(server, hello, server._points.gateway_keys["gw-a"])


def simulate_schedule(seed):
    generator, own, translation, reported = random.Random(seed), None, None, {}
    choices = [None, *generator.sample(MEANINGS, 3)]
    backup = tuple(tuple(generator.choices(choices, k=2)) for _ in range(generator.randrange(2)))
    for _ in range(3):  # Each pass starts with a restore of the backup.
        changes = backup
        for _ in range(3):
            changes += (tuple(generator.choices(choices, k=2)),) * (generator.random() < 0.8)
            hashes = own and (own.compute_hash(), wire.hash_definitions(own.definitions))
            table_hash, definitions_hash = translation.cluster_hashes if translation else hashes or (None, None)
            hello = wire.Hello("gw-a", "", "live", own is None, table_hash, None, "v", definitions_hash)
            if (table := create_server(apply_changes(changes))(hello)) is not None:
                translation = Translation(own or table, table, keeps_indices=False)
                own = translation.sensors
            meanings = list_meanings(changes)
            for index in range(len(own.ids)):
                (batch,) = create_batches(index, 1, 0.0)
                sent = translation.translate_batch(translation.split_batch(batch)[0])
                stored = [meanings[target] for target in np.frombuffer(sent.body, READING_DTYPE)["wire_index"]]
                # An index gets its meaning from the cluster that first names it.
                assert stored or index in reported, "a reading is held although the cluster has named its sensor"
                meaning = reported.setdefault(index, *stored)
                assert stored in ([], [meaning]), "a reading is stored for another sensor"
                assert stored or meaning not in meanings, "a reading is held although its sensor exists"
                assert own.ids[index] in ("", meaning[0])
            for sensor_id, meaning in zip("xy", changes[-1] if changes else (None, None), strict=True):
                used = meaning and reported[own.ids.index(sensor_id)]
                assert used in (None, (sensor_id, meaning)) or used not in meanings


def check_schedules():
    for seed in range(SCHEDULE_COUNT):
        simulate_schedule(seed)


def test_each_reading_is_stored_under_its_definition_if_that_exists():
    check_schedules()


def list_circuit_ranks(system):
    return np.arange(len(sensor_table.get_keys(system).branches), dtype=np.float64)


@pytest.mark.parametrize(
    ("target", "name", "replacement"),
    [
        (GatewayPoints, "has_definitions", lambda *_: True),
        (sensor_table, "list_circuit_ids", list_circuit_ranks),
        (sensor_table.Definitions, "list_definitions", lambda *_: []),
    ],
    ids=["hash of the definitions", "no branch keys", "definitions"],
)
def test_the_invariant_needs_each_rule(monkeypatch, request, target, name, replacement):
    request.addfinalizer(apply_changes.cache_clear)
    monkeypatch.setattr(target, name, replacement)
    with pytest.raises(AssertionError, match=r"stored for another sensor|held although"):
        check_schedules()


def test_no_later_change_of_a_circuit_changes_a_definition():
    first = create_system()
    branch_id, branches = int(first.grid.branches.id[0]), first.grid.branches
    bus_ids = first.grid.buses.id[[branches.from_bus_index[0], branches.to_bus_index[0]]].tolist()
    models = [EditedModel(first.grid, first.sensors).add_open_line(9000, *bus_ids, 0.5)]
    models.append(models[-1].add_sensor("x", "gw-a", SensorKind.P_FLOW_MW, 9000, 1.0))
    models.append(models[-1].change_branch(9000, reactance_pu=0.6).change_branch(branch_id, reactance_pu=0.3))
    models.append(models[-1].add_open_line(9001, *bus_ids, 0.5))
    models.append(models[-1].remove_branch(9000).add_sensor("x", "gw-a", SensorKind.P_FLOW_MW, 9001, 1.0))
    system, known = first, GatewayPoints(first).create_table(get_gateway("gw-a")).definitions
    for model in models:
        points = GatewayPoints(system := build_successor(system, model.grid, model.sensors))
        earlier, known = known, points.create_table(points.gateway_keys["gw-a"]).definitions
        assert known[: len(earlier)] == earlier
    assert len(set(known)) == len(known) == len(earlier) + 1


def test_the_hashes_that_gateways_have_stored_do_not_change():
    table = GatewayPoints(apply_changes((((SensorKind.P_FLOW_MW, 0), None),))).create_table(get_gateway("gw-a"))
    assert GatewayPoints(create_system()).create_table(get_gateway("gw-a")).compute_hash() == "9ac30085526c5e3f"
    assert wire.hash_definitions(table.definitions) == "10-ffed75df81c3a02b"


@pytest.mark.parametrize(
    ("restore_id", "is_changed", "fields", "is_refused"),
    [
        ("restored", True, {}, True),
        ("restored", True, {"restore_id": wire.NO_RESTORE_ID}, True),
        ("restored", True, {"restore_id": "restored"}, False),
        ("restored", True, {"restore_id": ""}, False),
        ("restored", True, {"needs_sensors": True}, False),
        ("restored", False, {}, False),
        (wire.NO_RESTORE_ID, True, {}, False),
    ],
)
def test_a_hello_without_a_table_is_refused_after_a_restore_and_a_change(restore_id, is_changed, fields, is_refused):
    check_hello = create_server(apply_changes(((MEANINGS[0], None),) * is_changed), restore_id)
    hello = replace(wire.Hello("gw-a", ""), **fields)
    if is_refused:
        with pytest.raises(InvalidInputError, match="no sensor_table_hash"):
            check_hello(hello)
    else:
        assert (check_hello(hello) is not None) == hello.needs_sensors
