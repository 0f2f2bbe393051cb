"""Minimal sensor plans on any grid, and the share of the determined values that an estimate publishes."""

from dataclasses import replace

import numpy as np

from gridtwin.model.assembly import build_system
from gridtwin.model.sensors import SensorKind, Sensors
from gridtwin.model.state import Label
from gridtwin.model.tables import join_text
from tests.estimation.support import create_case, flatten_state, get_reference_sigma, load_grid

PLANS = ("injections", "flows", "both", "source", "pseudo")
"""The first three have a voltage sensor at every bus. The last two have injections and the slack's voltage, and
`pseudo` has sigmas of 10%."""


def create_plan_case(name, plan, area_count, seed=0, sigma_scale=1.0):
    """Return a case with 0.2% of noise on voltages, and on powers 1% of the value plus 1% of a typical injection."""
    grid = load_grid(name)
    bus, branch = np.arange(len(grid.buses)), np.arange(len(grid.branches))
    rows = [(SensorKind.VOLTAGE_PU, np.flatnonzero(grid.buses.is_slack) if plan in PLANS[3:] else bus)]
    if plan != "flows":
        rows += [(kind, bus) for kind in (SensorKind.P_INJECTION_MW, SensorKind.Q_INJECTION_MVAR)]
    if plan in ("flows", "both"):
        rows += [(kind, branch) for kind in (SensorKind.P_FLOW_MW, SensorKind.Q_FLOW_MVAR)]
    kind = np.concatenate([np.full(len(elements), kind, np.uint8) for kind, elements in rows])
    element = np.concatenate([elements for _, elements in rows]).astype(np.int32)
    gateway = element.copy()
    is_flow = kind >= SensorKind.P_FLOW_MW
    gateway[is_flow] = grid.branches.from_bus_index[element[is_flow]]
    gateway_id, gateway = np.unique(gateway, return_inverse=True)
    sensors = Sensors(
        join_text(b"s", np.arange(len(kind))),
        gateway.astype(np.int32),
        kind,
        element,
        np.zeros(len(kind), np.uint8),
        np.ones(len(kind)),
        np.zeros(len(kind), bool),
        join_text(b"gw", gateway_id),
    )
    system = build_system(grid, sensors, area_count)
    exact = create_case(system, noise=0.0)
    injection = np.abs(exact.bus_truth[:, 2])
    power_sigma = (0.1 if plan == "pseudo" else 0.01) * (np.abs(exact.value) + np.median(injection[injection > 1e-6]))
    sigma = sigma_scale * np.where(system.sensors.kind == SensorKind.VOLTAGE_PU, 0.002, power_sigma)
    value = exact.value + sigma * np.random.default_rng(seed).standard_normal(len(sigma))
    return replace(exact, system=replace(system, sensors=replace(system.sensors, sigma=sigma)), value=value)


def find_withheld_values(state, reference):
    """Return which values the reference determines within 0.02 per unit or radians, or 5 MW, and which are unknown."""
    limits = np.concatenate(
        [np.tile([0.02, np.degrees(0.02), 5, 5], len(state.buses)), np.full(4 * len(state.branches), 5)]
    )
    is_determined = get_reference_sigma(reference) < limits
    return is_determined, is_determined & (flatten_state(state, "label") == Label.UNKNOWN)
