"""A pandapower network with equipment that moves, its point list, and the values that pandapower computes for it."""

import numpy as np
import pandapower

from gridtwin.model.importers.system import import_system

TAP_ID, SHIFTER_ID, SHUNT_ID, GENERATOR_ID = 1_000_000, 1_000_002, 4, 1
MODEL_SETTINGS = {"tap": 0, "shifter": 0, "capacitor": 1, "generator": 1}
SETTING_KEYS = {
    "tap": ("tap_position", TAP_ID),
    "shifter": ("tap_position", SHIFTER_ID),
    "capacitor": ("shunt_step", SHUNT_ID),
    "generator": ("generator_status", GENERATOR_ID),
}


def create_network(settings):
    """Return a solved 110 kV ring with a chord through a phase shifter, and a 20 kV loop below two transformers."""
    net = pandapower.create_empty_network()
    pandapower.create_buses(net, 9, [110] * 6 + [20, 20, 110])
    pandapower.create_ext_grid(net, 0, 1.02)
    pandapower.create_lines_from_parameters(net, [0, 1, 2, 3, 4, 5, 8], [1, 2, 3, 4, 5, 0, 2], 30, 0.1, 0.4, 10, 9)
    pandapower.create_line_from_parameters(net, 6, 7, 8, 0.2, 0.4, 10, 9)
    tap = {"tap_side": "hv", "tap_neutral": 0, "tap_min": -9, "tap_max": 9}
    ratio = {"tap_step_percent": 1.5, "tap_changer_type": "Ratio", **tap}
    for hv_bus, lv_bus, position in ((1, 6, settings["tap"]), (3, 7, 0)):
        pandapower.create_transformer_from_parameters(
            net, hv_bus, lv_bus, 90, 110, 20, 0.4, 15, 30, 0.1, tap_pos=position, **ratio
        )
    shift = {"tap_step_degree": 1.5, "tap_changer_type": "Ideal", "tap_pos": settings["shifter"], **tap}
    pandapower.create_transformer_from_parameters(net, 5, 8, 300, 110, 110, 0.2, 12, 30, 0.1, **shift)
    pandapower.create_shunt(net, 6, -6, step=settings["capacitor"], max_step=4, index=SHUNT_ID)
    pandapower.create_gen(net, 2, 40, 1.01, min_p_mw=15, max_p_mw=80, in_service=bool(settings["generator"]))
    pandapower.create_gen(net, 4, 30, 1.01, min_p_mw=10, max_p_mw=60)
    pandapower.create_loads(net, [1, 3, 5, 6, 7], [30, 35, 20, 25, 20], [8, 9, 4, 9, 6])
    return solve_network(net)


def solve_network(net):
    pandapower.runpp(net, numba=False, lightsim2grid=False)
    return net


def list_points(net, reported):
    """Return (sensor ID, gateway's bus, kind, element ID, side, sigma, value) for each sensor."""
    points = []
    for bus, result in net.res_bus.iterrows():
        base_kv, shunt_mvar = net.bus.vn_kv[bus], net.res_shunt.q_mvar[net.shunt.bus == bus].sum()
        points += [
            (f"kv-{bus}", bus, "voltage_kv", bus, "", 0.001 * base_kv, result.vm_pu * base_kv),
            (f"v-{bus}", bus, "voltage_pu", bus, "", 0.001, result.vm_pu),
            (f"p-{bus}", bus, "p_injection_mw", bus, "", 0.2, -result.p_mw),
            (f"q-{bus}", bus, "q_injection_mvar", bus, "", 0.2, shunt_mvar - result.q_mvar),
        ]
    for table, offset, ends in (("line", 0, ("from", "to")), ("trafo", TAP_ID, ("hv", "lv"))):
        for index, result in net[f"res_{table}"].iterrows():
            for end, side in zip(ends, ("from", "to"), strict=True):
                branch, bus = offset + index, net[table][f"{end}_bus"][index]
                points += [
                    (f"p-{branch}{side}", bus, "p_flow_mw", branch, side, 0.2, result[f"p_{end}_mw"]),
                    (f"q-{branch}{side}", bus, "q_flow_mvar", branch, side, 0.2, result[f"q_{end}_mvar"]),
                ]
    points.append(("amperes", 0, "current_a", 0, "from", 2, 1000 * net.res_line.i_from_ka[0]))
    buses = {"tap": 1, "shifter": 5, "capacitor": 6, "generator": 2}
    return points + [(name, buses[name], *SETTING_KEYS[name], "", "", value) for name, value in reported.items()]


def write_model(directory):
    net = create_network(MODEL_SETTINGS)
    pandapower.to_json(net, str(directory / "net.json"))
    substation = {6: 1, 7: 3, 8: 5}
    rows = [
        f"{sensor_id},gw-{substation.get(bus, bus)},{kind},{element_id},{side},{sigma}"
        for sensor_id, bus, kind, element_id, side, sigma, _ in list_points(net, MODEL_SETTINGS)
    ]
    (directory / "sensors.csv").write_text("\n".join(["sensor_id,gateway_id,kind,element_id,side,sigma", *rows]))
    return import_system(directory / "net.json", directory / "sensors.csv", 2)


def get_settings(document):
    """Return (value, label, flags) of each setting with a sensor in a JSON state."""
    cells = {(row["kind"], row["element_id"]): row["setting"] for row in document.get("settings", [])}
    return {
        name: (cells[key]["value"], cells[key]["label"], cells[key].get("flags", []))
        for name, key in SETTING_KEYS.items()
    }


def expect_settings(actual, reported):
    """A wrong shunt step is unknown: a fault of its bus's Q sensor would explain the readings as well."""
    expected = {
        name: (value, "observed", []) if reported[name] == value else (value, "inferred", ["conflict"])
        for name, value in actual.items()
    }
    return expected | ({"capacitor": (None, "unknown", [])} if reported["capacitor"] != actual["capacitor"] else {})


def is_estimate_right(document, net):
    """Return whether every voltage and every line's flow is known and agrees with pandapower."""
    voltages = np.array([bus["voltage_pu"]["value"] for bus in document["buses"]], float)
    flows = np.array(
        [[line[name]["value"] for name in ("p_from_mw", "q_from_mvar")] for line in document["branches"]], float
    )
    expected_flows = net.res_line[["p_from_mw", "q_from_mvar"]]
    return np.allclose(voltages, net.res_bus.vm_pu, atol=1e-3) and np.allclose(
        flows[: len(net.line)], expected_flows, atol=0.2
    )
