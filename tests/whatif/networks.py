"""Small pandapower networks, and the states that the estimator publishes for them."""

import copy
import csv

import numpy as np
import pandapower

from gridtwin.offline import estimate_files

TRANSFORMER_ID = 1_000_000


def create_network(bus_count, *lines, rating_mva=1000):
    """Return 110 kV buses with lines of 1 + 4j ohms between the pairs `lines`."""
    net = pandapower.create_empty_network()
    pandapower.create_buses(net, bus_count, 110, name=[f"B{bus}" for bus in range(bus_count)])
    for ends in lines:
        pandapower.create_line_from_parameters(net, *ends, 1, 1, 4, 0, rating_mva / 110 / 3**0.5)
    return net


def create_parallel_network(load_mw, load_mvar):
    """Return a load at bus 1 that an external grid supplies through line 0 and line 1, of 3 + 30j ohms."""
    net = create_network(2, (0, 1), (0, 1))
    net.line.loc[1, ["r_ohm_per_km", "x_ohm_per_km"]] = 3.0, 30.0
    pandapower.create_ext_grid(net, 0, 1.02)
    pandapower.create_load(net, 1, load_mw, load_mvar)
    pandapower.set_user_pf_options(net, enforce_q_lims=True)
    return net


def solve_network(net, open_lines=()):
    net = copy.deepcopy(net)
    net.line.loc[list(open_lines), "in_service"] = False
    pandapower.runpp(net, numba=False, lightsim2grid=False, calculate_voltage_angles=True)
    return net


def _list_points(net):
    for bus, result in net.res_bus.fillna(0).iterrows():
        yield f"v{bus}", bus, "voltage_pu", bus, "", 0.001, result.vm_pu
    for table, offset, ends in (("line", 0, ("from", "to")), ("trafo", TRANSFORMER_ID, ("hv", "lv"))):
        for index, result in net[f"res_{table}"].fillna(0).iterrows():
            switches = net.switch[(net.switch.et == table[0]) & (net.switch.element == index)]
            for end, side in zip(ends, ("from", "to"), strict=True):
                branch, bus = offset + index, net[table][f"{end}_bus"][index]
                is_closed = net[table].in_service[index] and switches.closed[switches.bus == bus].all()
                yield f"p{branch}{side}", bus, "p_flow_mw", branch, side, 0.02, result[f"p_{end}_mw"]
                yield f"q{branch}{side}", bus, "q_flow_mvar", branch, side, 0.02, result[f"q_{end}_mvar"]
                yield f"cb{branch}{side}", bus, "breaker", branch, side, "", "closed" if is_closed else "open"


def estimate_network(directory, model, truth=None, omitted_sensors=(), area_count=1):
    """Return the system of `model`, and its estimate from exact readings of the solved network `truth`."""
    truth = solve_network(model) if truth is None else truth
    points = [point for point in _list_points(truth) if point[0] not in omitted_sensors]
    # Meters have noise, and a gateway whose readings are all exactly 0 counts as failed.
    noise = np.random.default_rng(0).uniform(1e-6, 1e-5, len(points))
    sensors = [(name, f"gw{bus}", *fields) for name, bus, *fields, _ in points]
    readings = [
        (point[0], "2027-01-08T12:00:00Z", point[-1] if point[2] == "breaker" else f"{point[-1] + error:.8f}")
        for point, error in zip(points, noise, strict=True)
    ]
    paths = [directory / name for name in ("model.json", "sensors.csv", "readings.csv")]
    pandapower.to_json(model, str(paths[0]))
    headers = ("sensor_id,gateway_id,kind,element_id,side,sigma", "sensor_id,event_time,value")
    for path, header, rows in zip(paths[1:], headers, (sensors, readings), strict=True):
        with path.open("w", newline="") as file:
            csv.writer(file).writerows([header.split(","), *rows])
    estimate = estimate_files(*paths, area_count=area_count)
    return estimate.system, estimate.state


def get_final_flow(system, state, result, branch_id):
    """Return the simulated p_from_mw. A branch that `flow_changes` omits keeps its published flow."""
    published_mw = state.branches["value"][system.grid.branches.id == branch_id, 0].item()
    return {item.branch_id: item.p_from_mw for item in result.flow_changes}.get(branch_id, published_mw)


def list_trips(result):
    return [branch_id for step in result.steps[1:] for branch_id in step.opened_branch_ids]
