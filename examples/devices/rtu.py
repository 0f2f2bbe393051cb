"""Stands in for an RTU of case.m: `python rtu.py [PORT]`. It opens or closes the breaker cb-2 every 20 s."""

import asyncio
import contextlib
import itertools
import sys
import time
from pathlib import Path

import numpy as np

from gridtwin.model.importers import load_model
from gridtwin.model.power_flow import solve_power_flow
from gridtwin.simulator.outstation import Outstation

STATION, FIRST_BREAKER_ROW, POINT_COUNT = 1, 7, 11


def compute_values(grid, is_closed):
    """Return the addresses 1 to 11: a voltage in kV, flows in kW and kvar, double points, and the frequency."""
    flow = solve_power_flow(grid, is_from_closed=is_closed)
    powers = 1000 * flow.from_power_mva.view(np.float64)
    return np.array([110 * abs(flow.voltage_pu[0]), *powers, *np.where(is_closed, 2, 1), 50.0])


async def serve_values(port):
    grid, rows = load_model(Path(__file__).with_name("case.m"))[0], np.arange(POINT_COUNT)
    is_position = (rows >= FIRST_BREAKER_ROW) & (rows < FIRST_BREAKER_ROW + 3)
    outstation, generator = Outstation({STATION: is_position}), np.random.default_rng()
    async with await outstation.listen(port):
        print(f"Serving IEC 60870-5-104 on 127.0.0.1:{port}", flush=True)
        for step in itertools.count():
            values = compute_values(grid, np.array([True, step // 40 % 2 == 0, True]))
            values *= np.where(is_position, 1, generator.normal(1, 0.002, POINT_COUNT))
            outstation.publish_values(STATION, rows, values, time.time_ns() // 1000)
            await asyncio.sleep(0.5)


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(serve_values(int(sys.argv[1]) if len(sys.argv) > 1 else 2404))
