"""Prints one instance for debugging: what happened in the field, and how each version differs from truth."""

import numpy as np

from gridtwin.model.frame import RejectionReason
from gridtwin.model.state import Label
from gridtwin.simulator.tables import CorruptionKind, GridChangeKind
from gridtwin.verification.false_values import describe_error
from gridtwin.verification.records import MAX_DURATIONS_S

MAX_LISTED_COUNT = 6


def print_instance(instance):
    simulation = instance.simulation
    system, tables = simulation.system, simulation.tables
    sensors, branches = system.sensors, system.grid.branches
    times_s = (np.append(simulation.flow_times_us, simulation.end_us) - simulation.measurement_start_us) / 1e6

    def format_period(record):
        return f"{times_s[record['start_row']]:+.2f} to {times_s[record['end_row']]:+.2f} s:"

    print(
        f"{'+'.join(instance.faults)} on {instance.network}; elements are indices, times count from the warm-up's end"
    )
    print(f"areas start at the buses {system.partition.bus_start.tolist()}")
    for trip in tables.trips:
        branch = trip["branch_index"]
        flow_mw = simulation.get_truth(int(simulation.flow_times_us[trip["start_row"]]) - 1).branches[branch, 0]
        ends = f"buses {branches.from_bus_index[branch]} and {branches.to_bus_index[branch]}"
        print(format_period(trip), f"branch {branch} ({ends}, {flow_mw:.1f} MW) opens at {trip['is_opened']}")
    for change in tables.grid_changes:
        name = GridChangeKind(change["kind"]).name.lower()
        print(format_period(change), f"{name} of element {change['element_index']} to {change['value']:.4g}")
    for change in tables.load_changes:
        print(format_period(change), f"load of bus {change['bus_index']} changes by {change['change_mw']:.2f} MW")
    for kind in np.unique(tables.corruptions["kind"]):
        rows = tables.corruptions[tables.corruptions["kind"] == kind]
        indices = rows["sensor_index"]
        print(
            format_period(rows[0]),
            f"{CorruptionKind(kind).name.lower()} at {len(rows)} sensors of the gateways",
            np.unique(sensors.gateway_index[indices]),
            *(f"{index}={sensors.id[index].decode()}" for index in indices[:MAX_LISTED_COUNT]),
        )
    for gateway, *period_us in simulation.get_offline_periods().tolist():
        start_s, end_s = (np.array(period_us) - simulation.measurement_start_us) / 1e6
        print(f"{start_s:+.2f} to {end_s:+.2f} s: gateway {gateway} is offline")


def print_versions(simulation, is_corrupt, samples, errors):
    """Print the versions that differ from their predecessors. A `*` marks a rejected sensor that is corrupt."""
    sensor_id, errors_by_time, previous = simulation.system.sensors.id, {item.as_of_us: item for item in errors}, None
    for sample in samples:
        if (own := errors_by_time.get(sample.as_of_us)) is None:
            continue
        state = sample.state
        unknown = [
            int((table["label"] == Label.UNKNOWN).sum())
            for table in (state.buses[:, 0], state.branches[:, 0], state.breakers)
        ]
        rejected = [
            f"{sensor_id[index].decode()}{'*' * int(is_corrupt[index])}:{RejectionReason(reason).name.lower()}"
            for _, index, reason in state.rejections.tolist()
        ]
        counts = [len(table) for table in own.tables]
        if previous == (previous := (unknown, rejected, counts)):
            continue
        print(
            f"{(sample.as_of_us - simulation.measurement_start_us) / 1e6:+.2f} s",
            f"unknown voltages/flows/breakers={unknown} false/breakers/energization={counts}",
            f"rejected={len(rejected)}",
            *rejected[:MAX_LISTED_COUNT],
        )
        for name, table in zip(MAX_DURATIONS_S, own.tables, strict=True):
            if len(table):
                worst = table[np.argmax(np.abs(table["value"] - table["true_value"]))]
                print("         ", describe_error(simulation, name, worst))
