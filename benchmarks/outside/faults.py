"""The faults. Each function takes an `OutsideField`, chooses a location, and registers what changes there."""

from functools import partial

import numpy as np
from pandapower.pypower.idx_brch import BR_B, BR_R, BR_STATUS, BR_X, F_BUS, T_BUS, TAP
from pandapower.pypower.idx_bus import BS, PD, QD

from benchmarks.outside.field import END_S, FAULT_S, TICK_US
from benchmarks.outside.network import UnsuitableCaseError
from gridtwin.model.grid import BranchKind
from gridtwin.model.sensors import SensorKind

MIN_POWER_MW = 20.0
"""A fault is placed where this much power is involved, so that it can cause a false value."""
P_KINDS = (SensorKind.P_INJECTION_MW, SensorKind.P_FLOW_MW)


def _choose_row(field, name, is_eligible):
    if not is_eligible.any():
        raise UnsuitableCaseError(f"no {name} is eligible")
    row = int(field.random.choice(np.flatnonzero(is_eligible)))
    field.notes.append(f"{name} {row}")
    return row


def _choose_line(field):
    is_line = field.system.grid.branches.kind == BranchKind.LINE
    return _choose_row(field, "branch", is_line & (np.abs(field.base_flow.ends[:, 0].real) > MIN_POWER_MW))


def _choose_sensor(field, kinds=P_KINDS, is_eligible=True):
    is_large = (np.abs(field.base_values) > MIN_POWER_MW) | (field.system.sensors.kind == SensorKind.VOLTAGE_PU)
    return _choose_row(field, "sensor", np.isin(field.system.sensors.kind, kinds) & is_large & is_eligible)


def _select_meter(field, sensor):
    """Return the P and Q sensors of the injection or branch end whose P `sensor` measures."""
    sensors = field.system.sensors
    is_same = (sensors.element_index == sensors.element_index[sensor]) & (sensors.side == sensors.side[sensor])
    return np.flatnonzero(is_same & np.isin(sensors.kind, sensors.kind[sensor] + np.arange(2)))


def _select_gateway(field, bus):
    gateways = field.system.sensors.gateway_index
    gateway = gateways[np.argmax(field.home_buses == bus)]
    field.notes.append(f"gateway {gateway}")
    return gateway, np.flatnonzero(gateways == gateway)


def _choose_gateway(field):
    return _select_gateway(field, field.home_buses[_choose_sensor(field)])


def _set_at_fault(field, table, index, value):
    def change(network, time_s):
        if time_s >= FAULT_S:
            getattr(network, table)[index] = value

    field.changes.append(change)


def _distort_signals(field, columns, function):
    """From the fault on, the sensors in `columns` output `function(signals)`."""

    def distort(signals, _):
        signals[field.fault_tick :, columns] = function(signals[field.fault_tick :, columns])

    field.distortions.append(distort)


def _copy_outputs(field, columns, source_ticks, source_columns=None):
    """From the fault on, the sensors in `columns` output what `source_columns` did at `source_ticks`."""

    def distort(*tables):
        for table in tables:
            source = table[:, columns if source_columns is None else source_columns]
            table[field.fault_tick :, columns] = source[source_ticks]

    field.distortions.append(distort)


def _list_fault_ticks(field):
    return np.arange(field.fault_tick, len(field.times_s))


def trip_line(field):
    branch = _choose_line(field)
    _set_at_fault(field, "branch", (branch, BR_STATUS), 0)
    return branch


def _select_gateway_at_trip(field):
    return _select_gateway(field, field.network.end_buses[trip_line(field), field.random.integers(2)])


def stick_statuses(field):
    columns = np.flatnonzero(~field.is_analog & (field.system.sensors.element_index == trip_line(field)))
    _copy_outputs(field, columns, [0])


def send_zeros(field):
    columns = np.intersect1d(_choose_gateway(field)[1], np.flatnonzero(field.is_analog))

    def distort(*tables):
        for table in tables:
            table[field.fault_tick :, columns] = 0.0

    field.distortions.append(distort)


def freeze_gateway(field):
    _copy_outputs(field, _select_gateway_at_trip(field)[1], [field.fault_tick - 1])


def step_tap(field):
    branch = _choose_row(field, "branch", field.system.grid.branches.kind == BranchKind.TRANSFORMER)
    step = field.random.choice([-0.05, -0.025, 0.025, 0.05])
    _set_at_fault(field, "branch", (branch, TAP), field.network.branch[branch, TAP] + step)


def switch_capacitor(field):
    _set_at_fault(field, "bus", (_choose_row(field, "bus", np.abs(field.network.bus[:, BS]) > 8), BS), 0)


def perturb_lines(field, low, high):
    shape = len(field.network.branch), 3
    errors = field.random.uniform(low, high, shape) * field.random.choice([-1, 1], shape)
    field.network.branch[:, [BR_R, BR_X, BR_B]] *= 1 + errors


def trip_generator(field):
    network = field.network
    bus = _choose_row(
        field, "bus", (network.generation_mw > MIN_POWER_MW) & (np.arange(len(network.bus)) != network.slack)
    )
    _set_at_fault(field, "generation_mw", bus, 0)
    _set_at_fault(field, "setpoints_pu", bus, np.nan)


def add_noise_bursts(field):
    """Each gateway has 12 times its noise in 7% of the seconds."""
    is_noisy = field.random.random((int(END_S), len(field.clock_offsets_us))) < 0.07
    is_noisy = is_noisy[field.times_s.astype(int)][:, field.system.sensors.gateway_index]
    field.distortions.append(lambda _, noise: np.multiply(noise, 12, out=noise, where=is_noisy))


def misscale_leaf(field):
    """The injection at a bus with one branch, where the fewest other readings check it."""
    is_leaf = np.bincount(field.network.end_buses.ravel())[field.home_buses] == 1
    scale_sensor(field, 1000.0, _choose_sensor(field, is_eligible=is_leaf))


def lose_gateways(field):
    """The gateways within one branch of a line go silent 0.5 s before it trips."""
    ends = field.network.end_buses
    buses = np.unique(ends[np.isin(ends, ends[trip_line(field)]).any(axis=1)])
    field.outages_s[field.system.sensors.gateway_index[np.isin(field.home_buses, buses)]] = FAULT_S - 0.5, 2 * END_S


def add_missing_load(field):
    field.network.bus[_choose_row(field, "bus", field.system.grid.buses.is_zero_injection), [PD, QD]] = 30, 10


def drift_sensor(field, kinds=P_KINDS, share_per_s=0.04):
    factors = 1 + share_per_s * field.random.choice([-1, 1]) * (field.times_s[field.fault_tick :, None] - FAULT_S)
    _distort_signals(field, [_choose_sensor(field, kinds)], lambda signals: signals * factors)


def clip_meter(field):
    """A bay's transducers saturate at 70% of its power."""
    sensor = _choose_sensor(field)
    columns, limit = _select_meter(field, sensor), 0.7 * abs(field.base_values[sensor])

    def distort(signals, noise):
        is_clipped = np.zeros(signals.shape, bool)
        is_clipped[field.fault_tick :, columns] = np.abs(signals[field.fault_tick :, columns]) > limit
        signals[is_clipped], noise[is_clipped] = limit * np.sign(signals[is_clipped]), 0.0

    field.distortions.append(distort)


def stick_bit(field):
    """A high bit of a 12-bit converter, whose range is twice the power in each direction, is inverted."""
    sensor = _choose_sensor(field)
    unit, bit = abs(field.base_values[sensor]) / 1024, 1 << int(field.random.integers(7, 12))
    _distort_signals(field, [sensor], lambda signals: (((signals / unit + 2048).astype(int) ^ bit) - 2048) * unit)


def scale_sensor(field, factor, sensor=None):
    _distort_signals(field, [_choose_sensor(field) if sensor is None else sensor], lambda signals: signals * factor)


def misscale_current_transformer(field):
    factor = field.random.choice([0.5, 0.8, 1.2, 2.0])
    _distort_signals(field, _select_meter(field, _choose_sensor(field)), lambda signals: signals * factor)


def misscale_voltage_transformer(field):
    """Every voltage and power at one bus has the same ratio error. A blown fuse of one phase gives 2/3."""
    columns = np.flatnonzero(field.is_analog & (field.home_buses == field.home_buses[_choose_sensor(field)]))
    factor = field.random.choice([2 / 3, 0.9, 0.95, 1.05])
    field.notes.append(f"factor {factor:.2f}")
    _distort_signals(field, columns, lambda signals: signals * factor)


def rotate_meter(field):
    """A bay's current is wired to another phase, which rotates its power by 120 degrees."""
    columns = _select_meter(field, _choose_sensor(field))
    rotation = np.kron(np.eye(len(columns) // 2), [[-0.5, 0.75**0.5], [-(0.75**0.5), -0.5]])
    _distort_signals(field, columns, lambda signals: signals @ rotation)


def swap_p_and_q(field):
    columns = _select_meter(field, _choose_sensor(field))
    _copy_outputs(field, columns, _list_fault_ticks(field), columns.reshape(-1, 2)[:, ::-1].ravel())


def send_kilowatts(field):
    columns = _choose_gateway(field)[1]
    columns = columns[field.is_analog[columns] & (field.system.sensors.kind[columns] != SensorKind.VOLTAGE_PU)]

    def distort(*tables):
        for table in tables:
            table[field.fault_tick :, columns] *= 1000.0

    field.distortions.append(distort)


def cross_gateways(field):
    """Two gateways send each other's points, as far as both have points of a kind."""
    gateways, kinds, pairs = [_choose_gateway(field)[1] for _ in range(2)], field.system.sensors.kind, []
    if gateways[0][0] == gateways[1][0]:
        raise UnsuitableCaseError("both gateways are the same")
    for kind in np.unique(kinds):
        pairs += zip(*(columns[kinds[columns] == kind] for columns in gateways), strict=False)
    _copy_outputs(field, np.ravel(pairs), _list_fault_ticks(field), np.fliplr(pairs).ravel())


def cross_bays(field):
    """The meters of two lines at one bus are wired to each other's points."""
    sensors, first = field.system.sensors, _choose_sensor(field, [SensorKind.P_FLOW_MW])
    is_other = (field.home_buses == field.home_buses[first]) & (sensors.element_index != sensors.element_index[first])
    meters = [
        _select_meter(field, sensor) for sensor in (first, _choose_sensor(field, [SensorKind.P_FLOW_MW], is_other))
    ]
    _copy_outputs(field, np.concatenate(meters), _list_fault_ticks(field), np.concatenate(meters[::-1]))


def _choose_second_neighbour(field, bus):
    ends = field.network.end_buses
    neighbours = np.unique(ends[(ends == bus).any(axis=1)])
    is_eligible = np.isin(np.arange(len(field.network.bus)), ends[np.isin(ends, neighbours).any(axis=1)])
    is_eligible[neighbours] = False
    return _choose_row(field, "bus", is_eligible)


def misconnect_line(field):
    """A line ends at another bus than the model says."""
    branch = _choose_line(field)
    field.network.branch[branch, T_BUS] = _choose_second_neighbour(field, field.network.end_buses[branch, 0])


def add_missing_line(field):
    row = field.network.branch[_choose_line(field)].copy()
    row[T_BUS] = _choose_second_neighbour(field, int(row[F_BUS]))
    field.notes.append(f"from bus {row[F_BUS]:.0f}")
    field.network.branch = np.vstack([field.network.branch, row])


def split_busbar(field):
    """A coupler that the model lacks opens, and leaves two of a bus's branches on a section of their own."""
    ends = field.network.end_buses
    bus = _choose_row(field, "bus", np.bincount(ends.ravel()) >= 4)
    moved = field.random.permutation(np.argwhere(ends == bus))[:2]
    field.notes.append(f"branches {moved[:, 0]}")

    def change(network, time_s):
        if time_s >= FAULT_S:
            network.branch[moved[:, 0], np.array([F_BUS, T_BUS])[moved[:, 1]]] = network.add_bus()

    field.changes.append(change)


def bypass_series_capacitor(field):
    """The model has the line with 60% compensation."""
    branch = _choose_line(field)
    _set_at_fault(field, "branch", (branch, BR_X), 2.5 * field.network.branch[branch, BR_X])


def oscillate_load(field):
    """A load swings by 30% at 0.7 Hz."""
    bus, field.flow_interval_s = _choose_row(field, "bus", field.network.bus[:, PD] > 2 * MIN_POWER_MW), 0.2

    def change(network, time_s):
        network.bus[bus, [PD, QD]] *= 1 + 0.3 * np.sin(2 * np.pi * 0.7 * max(time_s - FAULT_S, 0))

    field.changes.append(change)


def replay_gateway(field):
    """Across a trip, a gateway sends its last 6 s again and again, with new times."""
    period = 6_000_000 // TICK_US
    ticks = field.fault_tick - period + (_list_fault_ticks(field) - field.fault_tick) % period
    _copy_outputs(field, _select_gateway_at_trip(field)[1], ticks)


def offset_clock(field):
    field.clock_offsets_us[_select_gateway_at_trip(field)[0]] = field.random.choice([-800_000, 800_000])


DESIGNED_FAULTS = {
    "none": lambda _: None,
    "trip": trip_line,
    "stuck_statuses": stick_statuses,
    "reboot_zeros": send_zeros,
    "frozen_gateway": freeze_gateway,
    "tap_step": step_tap,
    "capacitor_step": switch_capacitor,
    "lines_2_percent": partial(perturb_lines, low=0.0, high=0.02),
    "lines_10_percent": partial(perturb_lines, low=0.03, high=0.1),
    "scan_generator_trip": trip_generator,
    "slow_flush_trip": trip_line,
    "deadband_trip": trip_line,
    "noise_bursts": add_noise_bursts,
    "misscaled_leaf": misscale_leaf,
    "outage_with_trip": lose_gateways,
    "missing_load": add_missing_load,
}
"""The estimator has a hypothesis or a measurement model for each. A name that starts with a timing has that timing."""
UNFORESEEN_FAULTS = {
    "drifting_power": drift_sensor,
    "drifting_voltage": partial(drift_sensor, kinds=[SensorKind.VOLTAGE_PU], share_per_s=0.005),
    "clipping": clip_meter,
    "stuck_bit": stick_bit,
    "ct_ratio": misscale_current_transformer,
    "vt_ratio": misscale_voltage_transformer,
    "wrong_phase": rotate_meter,
    "p_q_swapped": swap_p_and_q,
    "kilowatt_sensor": partial(scale_sensor, factor=1000.0),
    "kilowatt_gateway": send_kilowatts,
    "crossed_bays": cross_bays,
    "crossed_gateways": cross_gateways,
    "wrong_connection": misconnect_line,
    "missing_line": add_missing_line,
    "busbar_split": split_busbar,
    "capacitor_bypass": bypass_series_capacitor,
    "oscillating_load": oscillate_load,
    "replaying_gateway": replay_gateway,
    "clock_offset": offset_clock,
}
FAULTS = DESIGNED_FAULTS | UNFORESEEN_FAULTS
