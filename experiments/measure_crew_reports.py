"""Enters correct crew reports on a running cluster, and measures the share of versions that apply them.

python -m experiments.measure_crew_reports CLUSTER_DIRECTORY [REPORT_COUNT] [DURATION_S]

Each report has the position that its breaker shows, and the breaker's sensors are suppressed. Run it beside
`gridtwin bench --config`, or on the bench's temporary cluster. A breaker that operates meanwhile is rightly overruled.
"""

import asyncio
import sys
import time
from collections import Counter
from pathlib import Path

import numpy as np

from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.initialization import get_profile_path
from gridtwin.model.sensors import Position, SensorKind
from gridtwin.model.state import Label, Reason, concatenate_states
from gridtwin.model.storage import load_system


def get_breakers(update):
    return concatenate_states([update.get_state(area) for area in update.areas]).breakers


async def measure_reports(directory, report_count, duration_s):
    system = load_system(directory / "model")
    async with OperatorClient(get_profile_path(directory / "cluster.toml", "operator"), timeout_s=120) as client:
        while np.mean((breakers := get_breakers(await client.get_update()))["label"] == Label.OBSERVED) < 0.9:
            await asyncio.sleep(0.5)
        rows = np.random.default_rng(1).choice(np.flatnonzero(breakers["label"] == Label.OBSERVED), report_count, False)

        async def enter_report(row):
            is_own = (system.sensors.kind == SensorKind.BREAKER) & (system.sensor_target_index == row)
            sensor_ids = [item.decode() for item in system.sensors.id[is_own]]
            position = Position(breakers["position"][row]).name.lower()
            await client.report_breaker(sensor_ids[0], position, reason="measurement", duration_s=duration_s + 600)
            for sensor_id in sensor_ids:
                await client.suppress_sensor(sensor_id, reason="measurement", duration_s=duration_s + 600)

        await asyncio.gather(*map(enter_report, rows))
        samples, deadline_s = [], time.monotonic() + duration_s
        async with client.subscribe() as subscription:
            while time.monotonic() < deadline_s:
                samples.append(get_breakers(await anext(subscription))[rows])
        overruled_ids = {item.sensor.sensor_id.encode() for item in await client.list_overrides() if item.overruled_at}
    is_overruled = np.isin(system.sensors.id[system.breakers.sensor_index[rows]], list(overruled_ids))
    table = np.array(samples)
    has_operated = (table["last_report_position"] != breakers["position"][rows]).any(axis=0)
    counts = Counter(table["reason"][:, ~has_operated].ravel().tolist())
    shares = {Reason(reason).name.lower(): round(count / counts.total(), 4) for reason, count in counts.most_common()}
    wrong_count = (is_overruled & ~has_operated).sum()
    print(f"{len(table)} versions; {has_operated.sum()} breakers operated; of the others, {wrong_count} were overruled")
    print(f"their reasons: {shares}")


if __name__ == "__main__":
    path, count, duration = (*sys.argv[1:], *("30", "30")[len(sys.argv) - 2 :])
    asyncio.run(measure_reports(Path(path), int(count), float(duration)))
