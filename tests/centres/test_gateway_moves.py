"""A model change moves a gateway to another shard at one centre, while the other still has its withdrawn overrides."""

import asyncio

from gridtwin.model.sensors import SensorKind
from tests.centres.support import run_command, run_pair
from tests.rollout.support import save_model, wait_until
from tests.rollout.test_moved_gateways import create_tied_model, list_sensor_rows


async def test_withdrawn_overrides_do_not_return_after_a_move(small_system, tmp_path):
    breaker_id, missed_breaker_id, kept_id, missed_id = (
        small_system.sensors.id[row].decode()
        for kind in (SensorKind.BREAKER, SensorKind.P_FLOW_MW)
        for row in list_sensor_rows(small_system, 0, kind)[[0, -1]]
    )
    model_path = save_model(create_tied_model(small_system, 0, 1), tmp_path / "next")
    with run_pair(tmp_path, small_system) as pair:
        async with pair.create_client("north") as north, pair.create_client("south") as south:

            async def has_all_overrides():
                return len(await south.list_overrides()) == 4

            for sensor_id in (breaker_id, missed_breaker_id):
                await north.report_breaker(sensor_id, "closed", reason="Seen", duration_s=3600)
            for sensor_id in (kept_id, missed_id):
                await north.suppress_sensor(sensor_id, reason="Stuck", duration_s=3600)
            await wait_until(has_all_overrides)
            await south.withdraw_override("breaker_position", breaker_id, reason="Left")
            with pair.pause_nodes("north", "api"):
                await asyncio.gather(
                    south.withdraw_override("breaker_position", missed_breaker_id, reason="Left"),
                    south.withdraw_override("suppression", missed_id, reason="Repaired"),
                )
                await asyncio.to_thread(run_command, "model", "apply", tmp_path / "south", "--model", model_path)
            await asyncio.to_thread(pair.wait_until_synchronized)
            listed_ids = [[item.sensor.sensor_id for item in await c.list_overrides()] for c in (north, south)]
            assert listed_ids == [[kept_id]] * 2
