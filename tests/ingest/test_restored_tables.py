"""A gateway whose sensor table is later than the cluster's, as after the restore of a backup."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridtwin.client.gateway_translation import Translation
from gridtwin.client.spool import Spool
from gridtwin.client.spool_records import SpoolRecord
from gridtwin.ingest.points import GatewayPoints
from gridtwin.model.times import get_system_time_us
from gridtwin.protocol.batch import READING_DTYPE, create_batches
from gridtwin.protocol.gateway import SensorTable
from tests.ingest.harness import wait_until
from tests.telemetry.support import create_system, get_gateway, get_wire_index


def get_cluster_table():
    return GatewayPoints(create_system()).create_table(get_gateway("gw-a"))


def write_spool(directory, sensors, values):
    """Spool one batch with a reading for each item of `values`, by sensor ID."""
    spool = Spool(directory, "gw-a")
    spool.save_sensors(sensors)
    indices = [sensors.ids.index(sensor_id) for sensor_id in values]
    spool.write_batches([SpoolRecord(*create_batches(indices, get_system_time_us() - 60_000_000, [*values.values()]))])
    spool.close()


def read_spooled_values(directory, sensor_id):
    spool = Spool(directory, "gw-a")
    spool.close()
    readings = np.frombuffer(b"".join(spool.read_batch(item).body for item in spool.recovered), READING_DTYPE)
    return set(readings["value"][readings["wire_index"] == spool.sensors.ids.index(sensor_id)].tolist())


async def test_the_known_sensors_are_delivered_and_the_others_stay_in_the_spool(shard):
    table, acknowledged = get_cluster_table(), []
    later = SensorTable([*table.ids, "added"], table.breakers, table.on_change_breakers)
    write_spool(shard.spool_directory, later, {"p1": 1.0, "added": 2.0})
    for value in (3.0, 5.0):
        client = shard.create_client(spool_directory=shard.spool_directory, on_acknowledged=acknowledged.append)
        async with client:
            client.report("p1", value)
            client.report("added", value + 1)
            await wait_until(lambda client=client: client.is_connected or client.connection_error)
            assert client.connection_error is None
            await wait_until(lambda value=value: {1.0, value} <= set(shard.read_values("p1")))
    assert read_spooled_values(shard.spool_directory, "added") == {2.0, 4.0, 6.0}
    readings = np.frombuffer(b"".join(batch.body for batch in acknowledged), READING_DTYPE)
    assert set(readings["wire_index"].tolist()) == {get_wire_index("p1")}


async def test_sensors_that_were_added_in_another_order_keep_their_readings(shard):
    table = get_cluster_table()
    first, second = get_wire_index("p2"), get_wire_index("p3")
    ids = list(table.ids)
    ids[first], ids[second] = "p3", "p2"
    write_spool(shard.spool_directory, SensorTable(ids, table.breakers, table.on_change_breakers), {"p2": 2, "p3": 3})
    async with shard.create_client(spool_directory=shard.spool_directory) as client:
        client.report("p2", 4.0)
        await wait_until(lambda: client.connection_error or len(set(shard.read_values("p2"))) == 2)
        assert (set(shard.read_values("p2")), set(shard.read_values("p3"))) == ({2.0, 4.0}, {3.0})


def create_table(entries, has_definitions):
    """An entry is an ID and a digit for its meaning. It is empty if a later entry has that ID."""
    ids = [
        entry[0] * all(later[0] != entry[0] for later in entries[index + 1 :]) for index, entry in enumerate(entries)
    ]
    return SensorTable(ids, [], [], entries * has_definitions)


@pytest.mark.parametrize(
    ("own", "cluster", "has_definitions", "keeps_indices", "expected_ids", "expected_targets"),
    [
        *(
            (own, cluster, has_definitions, *expected)
            for own, cluster, *expected in [
                ("a b", "a", False, ["a", "b"], [0, None]),
                ("a b", "a c", False, ["a", "b", "c"], [0, None, 1]),
                ("a b c", "a c b", False, ["a", "b", "c"], [0, 2, 1]),
                ("a b c", "a c b", True, ["a", "b", "c"], [0, None, None]),
            ]
            for has_definitions in (False, True)
        ),
        ("a b1 b2", "a b1", True, False, ["a", "", "b"], [0, 1, None]),
        ("a b1 b2", "a b2", True, False, ["a", "", "b"], [0, None, 1]),  # Only the correction was repeated.
        ("a b1 c", "a b1 b2", True, False, ["a", "", "c", "b"], [0, 1, None, 2]),
        ("a b1", "a b2", True, False, ["a", "", "b"], [0, None, 1]),
        ("a b", "a c1 c2", True, False, ["a", "b", "c"], [0, None, 2]),
        # A spool of release 0.4.0 cannot tell the first two of those apart.
        ("a b1 b2", "a b1", False, False, ["a", "", "b"], [0, None, None]),
        ("a b1 c", "a b1 b2", False, False, ["a", "b", "c"], [0, None, None]),
    ],
)
def test_no_reading_is_sent_as_another_sensor(
    own, cluster, has_definitions, keeps_indices, expected_ids, expected_targets
):
    tables = create_table(own.split(), has_definitions), create_table(cluster.split(), True)
    translation = Translation(*tables, keeps_indices)
    assert (translation.is_identity, translation.sensors.ids) == (False, expected_ids)
    for index, target in enumerate(expected_targets):
        known, unknown = translation.split_batch(create_batches(index, 1, 0.0)[0])
        sent = np.frombuffer(translation.translate_batch(known).body, READING_DTYPE)["wire_index"].tolist()
        assert (sent, unknown.reading_count) == (([], 1) if target is None else ([target], 0))


async def test_the_readings_of_an_emptied_wire_index_are_not_sent_as_another_sensor(shard):
    table, index = get_cluster_table(), get_wire_index("p3")
    # After the backup, "added" had the wire index that the restored cluster has given to "p3", and then a new one.
    ids, definitions = ([*items[:index], "added", *items[index + 1 :]] for items in (table.ids, table.definitions))
    write_spool(shard.spool_directory, replace(table, ids=ids, definitions=definitions), {"p1": 1.0, "added": 2.0})
    ids[index] = ""
    later = replace(table, ids=[*ids, "added", "p3"], definitions=[*definitions, "redefined", table.definitions[index]])
    for value in (3.0, 4.0):
        client = shard.create_client(spool_directory=shard.spool_directory)
        if value == 3.0:
            client._adopt_sensors(client._buffer, client._delivery, later, get_system_time_us())
        async with client:
            client.report("p1", value)
            client.report("p3", value)
            await wait_until(lambda value=value: {1.0, value} <= set(shard.read_values("p1")))
        assert set(shard.read_values("p3")) == {3.0, value}


async def test_a_table_of_release_0_4_0_gains_its_definitions(shard):
    table = get_cluster_table()
    write_spool(shard.spool_directory, replace(table, definitions=[]), {"p1": 1.0})
    async with shard.create_client(spool_directory=shard.spool_directory) as client:
        await wait_until(lambda: shard.read_values("p1"))
    assert client._spool.sensors == table


async def test_an_equal_table_with_another_definition_holds_only_that_sensor(shard):
    table, index = get_cluster_table(), get_wire_index("p3")
    definitions = [*table.definitions[:index], "another bus", *table.definitions[index + 1 :]]
    write_spool(shard.spool_directory, replace(table, definitions=definitions), {"p1": 1.0, "p3": 2.0})
    async with shard.create_client(spool_directory=shard.spool_directory) as client:
        await wait_until(lambda: shard.read_values("p1"))
        client.report("p3", 3.0)
        await wait_until(lambda: shard.read_values("p3"))
    assert set(shard.read_values("p3")) == {3.0}
