"""The operators' overrides that a model change would end."""

from gridtwin.log.client import ShardClient
from gridtwin.model.catalog import PointCatalog, get_keys
from gridtwin.model.system import System
from gridtwin.runtime.context import NodeContext
from gridtwin.telemetry.queries import TelemetryQueries


async def describe_ended_overrides(context: NodeContext, previous: System, system: System) -> list[str]:
    """Return a line for each override in force whose sensor loses its key. A removed sensor needs no suppression."""
    catalog, sensor_key, lines = PointCatalog(system), get_keys(previous).sensor_key, []
    for override in await TelemetryQueries(previous, ShardClient(context)).list_overrides(context.clock.get_time_us()):
        sensor_id = previous.sensors.id[override.sensor_index]
        is_ended = catalog.find_sensor_row(int(sensor_key[override.sensor_index])) is None
        if is_ended and (override.kind != "suppression" or sensor_id in system.sensors.id):
            lines.append(f"  {override.kind} of {sensor_id.decode()} by {override.author}: {override.reason!r}")
    return lines
