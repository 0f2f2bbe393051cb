"""Checks a record of `record_revisions.py` against the promises. It shares no check with `gridtwin.verification`.

It exempts nothing, so each reported error needs a reader's judgement. The exit status is 1 if there is one.
"""

import pickle
import sys
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path

import numpy as np
from pandapower.pypower.makeYbus import makeYbus

from gridtwin.model.state import Label, Reason

MIN_FALSE_BUS_ERRORS = np.array([0.01, np.inf, 5.0, 5.0])
MIN_FALSE_FLOW_ERROR_MW = 5.0
TRUTH_WINDOW_S = 5.0
AGREEMENT_MW = 0.1
VOLTAGE_ROUNDING_PU = 2e-6
"""Of the difference between two published complex voltages."""
MAX_DURATIONS_S = {"value": 1.0, "breaker": 5.0, "energization": 5.0}


def find_rows(ids, model_ids):
    rows = {item: row for row, item in enumerate(model_ids)}
    return np.array([rows[item] for item in ids.tolist()])


class Checker:
    """`values`, `sigmas` and the rows of `truths` have four columns for each bus, and then for each branch."""

    def __init__(self, record):
        self.record, self.field, self.violations = record, record["field"], list(record["violations"])
        system, network = self.field.system, self.field.network
        self.grid, self.ends, self.bus_count = system.grid, network.end_buses, len(network.bus)
        breaker_ids = system.sensors.id[system.breakers.sensor_index].astype(str)
        self.rows = {
            model_hash: (
                find_rows(self.grid.buses.id, model.buses.id),
                find_rows(self.grid.branches.id, model.branches.id),
                find_rows(breaker_ids, model.breakers.id),
            )
            for model_hash, model in record["models"].items()
        }
        self.truths = np.array([self._tabulate_flow(flow) for flow in self.field.flows])
        self.positions = np.array([1 + flow.is_closed[system.breakers.branch_index] for flow in self.field.flows])
        self.min_errors = np.full(self.truths.shape[1:], MIN_FALSE_FLOW_ERROR_MW)
        self.min_errors[: self.bus_count] = MIN_FALSE_BUS_ERRORS
        self.end_admittances = makeYbus(network.base_mva, network.bus, network.branch)[1:]
        areas = np.searchsorted(system.partition.bus_start, self.ends, "right")
        self.is_tie = areas[:, 0] != areas[:, 1]

    @staticmethod
    def _tabulate_flow(flow):
        buses = [np.abs(flow.voltages), np.angle(flow.voltages, deg=True), flow.injections.real, flow.injections.imag]
        return np.vstack([np.column_stack(buses), flow.ends.view(np.float64)])

    def select_rows(self, model_hash, state):
        buses, branches, breakers = self.rows[model_hash]
        cells = np.concatenate([state.buses[buses], state.branches[branches, :4]])
        return cells, state.breakers[breakers], state.energized[buses]

    def describe_cell(self, cells, time_s, row, column):
        name = f"bus {row}" if row < self.bus_count else f"branch {row - self.bus_count}"
        cell, truth = cells[row, column], self.truths[self.field.find_flow_index(time_s), row, column]
        label = f"{Label(cell['label']).name} {Reason(cell['reason']).name}"
        return f"{name} column {column}: {cell['value']:.2f} +- {cell['sigma']:.2f} {label}, true {truth:.2f}"

    def find_false_cells(self, cells, time_s, window_s):
        truths = self.truths[self.field.find_flow_index(time_s - window_s) : self.field.find_flow_index(time_s) + 1]
        return np.abs(truths - cells["value"]).min(axis=0) > np.maximum(6 * cells["sigma"], self.min_errors)

    def find_errors(self, cells, breakers, energized, time_s, window_s):
        positions = self.positions[self.field.find_flow_index(time_s)]
        return {
            "value": self.find_false_cells(cells, time_s, window_s).ravel(),
            "breaker": (breakers["label"] != Label.UNKNOWN) & (breakers["position"] != positions),
            "energization": (energized["label"] != Label.UNKNOWN) & (energized["value"] == 0),
        }

    def check_consistency(self, context, cells, state):
        value, buses, base_mva = cells["value"], self.grid.buses, self.grid.base_mva
        if ((np.isnan(value) | np.isnan(cells["sigma"])) != (cells["label"] == Label.UNKNOWN)).any():
            self.violations.append(f"P4: {context} has a number without a label, or a label without a number")
        if len(state.settings):  # Estimated parameters change the equations.
            return
        magnitude, angle, p_mw, q_mvar = value[: self.bus_count].T
        flows = value[self.bus_count :, [0, 2]] + 1j * value[self.bus_count :, [1, 3]]
        balance = magnitude**2 * (buses.shunt_conductance_pu - 1j * buses.shunt_susceptance_pu) * base_mva
        np.add.at(balance, self.ends.ravel(), flows.ravel())
        if (imbalance := np.nan_to_num(np.abs(balance - p_mw - 1j * q_mvar))).max() > AGREEMENT_MW * 2**0.5:
            self.violations.append(f"P11: {context}: bus {imbalance.argmax()} is off by {imbalance.max():.2f} MVA")
        voltages = magnitude * np.exp(1j * np.radians(angle))
        currents = np.column_stack([matrix @ voltages for matrix in self.end_admittances])
        mismatch = np.nan_to_num(np.abs(voltages[self.ends] * currents.conj() * base_mva - flows)).max(axis=1)
        mismatch -= VOLTAGE_ROUNDING_PU * base_mva / np.abs(self.grid.branches.reactance_pu)
        mismatch *= self.is_tie & (cells["reason"][self.bus_count :] != Reason.BREAKER_OPEN).all(axis=1)
        if mismatch.max() > AGREEMENT_MW * 2**0.5:
            self.violations.append(f"P11: {context}: tie {mismatch.argmax()} is off by {mismatch.max():.2f} MVA")

    def check_versions(self):
        versions = [item for item in self.record["versions"] if 3 < item[2] < self.field.duration_s - 1]
        since_s, longest, covered_s = defaultdict(dict), defaultdict(dict), []
        for previous, (received_s, version, as_of_s, model_hash, state) in pairwise(versions):
            if version <= previous[1] or as_of_s < previous[2]:
                self.violations.append(f"P6: {version=} follows version={previous[1]}")
            cells, *tables = self.select_rows(model_hash, state)
            self.check_consistency(f"{version=}", cells, state)
            covered_s.append((received_s, np.isfinite(cells["value"]).mean()))
            for name, is_wrong in self.find_errors(cells, *tables, as_of_s, TRUTH_WINDOW_S).items():
                since_s[name] = {row: since_s[name].get(row, as_of_s) for row in np.flatnonzero(is_wrong).tolist()}
                for row, start_s in since_s[name].items():
                    if as_of_s - start_s > longest[name].get(start_s, (-1,))[0]:
                        text = self.describe_cell(cells, as_of_s, *divmod(row, 4)) if name == "value" else f"row {row}"
                        longest[name][start_s] = as_of_s - start_s, text
        for name, periods in longest.items():
            print(f"longest wrong {name}: {max(periods.values())[0]:.2f} s")
            for start_s, (duration_s, text) in periods.items():
                if duration_s > MAX_DURATIONS_S[name]:
                    self.violations.append(f"P5: live {name} from {start_s:.2f} s for {duration_s:.2f} s: {text}")
        changes = [second[2] for first, second in pairwise(versions) if first[3] != second[3]]
        print(f"{len(versions)} versions; models changed at {np.round(changes, 2)} s")
        print("share of known values, percentiles 1, 10, 50:", np.percentile(np.array(covered_s)[:, 1], [1, 10, 50]))

    def judge_episode(self, episode, cells, breakers, time_s):
        """Return whether the episode's own element is shown as it was at `time_s`."""
        if episode.kind.endswith("load"):
            cell, truth = cells[episode.bus, 2], self.truths[self.field.find_flow_index(time_s), episode.bus, 2]
            if cell["label"] == Label.UNKNOWN:
                return "unknown"
            return "wide" if cell["sigma"] > 6 else "right" if abs(cell["value"] - truth) < 20 else "wrong"
        own = breakers[self.field.system.breakers.branch_index == episode.branch]
        positions, expected = own["position"], 1 if episode.is_trip else 2
        is_repeat = own["last_report_time_us"] > self.record["start_us"] + 1e6 * episode.start_s + 1001
        if (is_repeat & (own["last_report_position"] != expected)).any():
            return "repeated"  # GatewayClient repeated the position that it knew, which supersedes the late report.
        return "wrong" if (positions == 3 - expected).any() else "right" if (positions == expected).all() else "unknown"

    def check_past_states(self):
        outcomes, durations_s = defaultdict(Counter), []
        for (tag, index), time_s, known_at, duration_s, model_hash, state in self.record["past_states"]:
            context, (cells, *tables) = f"{tag} state {time_s=:.3f} {known_at=}", self.select_rows(model_hash, state)
            self.check_consistency(context, cells, state)
            durations_s.append(duration_s)
            if (known_share := np.isfinite(cells["value"]).mean()) < 0.9 and tag != "early":
                print(f"{context} knows only {known_share:.3f}")
            if index is not None:
                episode = self.field.episodes[index]
                outcomes[episode.kind][tag, outcome := self.judge_episode(episode, cells, tables[0], time_s)] += 1
                if outcome == "wrong" and tag != "early":
                    self.violations.append(f"P9: {context}: {episode.kind} {index} is {outcome}")
            for name, is_wrong in self.find_errors(cells, *tables, time_s, TRUTH_WINDOW_S).items():
                # An early state may lack the evidence of an operation.
                if len(rows := np.flatnonzero(is_wrong)) and (tag != "early" or name == "value"):
                    text = self.describe_cell(cells, time_s, *divmod(rows[0], 4)) if name == "value" else rows[0]
                    self.violations.append(f"P5: {context} has {len(rows)} wrong of kind {name}: {text}")
            if tag != "early" and len(rows := np.argwhere(self.find_false_cells(cells, time_s, 0.1))):
                text = self.describe_cell(cells, time_s, *rows[0])
                self.violations.append(f"P9: {context} has {len(rows)} values that were obsolete: {text}")
        print(f"{len(durations_s)} past states; seconds, percentiles 50, 95:", np.percentile(durations_s, [50, 95]))
        for kind, counts in sorted(outcomes.items()):
            print(f"{kind:20}", ", ".join(f"{' '.join(key)} {count}" for key, count in sorted(counts.items())))


def main():
    record = pickle.loads(Path(sys.argv[1]).read_bytes())
    checker, audit = Checker(record), record["audit"]
    checker.check_versions()
    checker.check_past_states()
    for name in ("reading_count", "what_if_count", "faults", "failed_queries", "errors"):
        print(f"{name}: {record[name]}")
    print({name: audit[name] for name in ("poll_count", "sampled_version_count", "reread_count", "gaps_ms")})
    print([(item.kind, round(float(item.start_s), 2), item.branch) for item in record["field"].episodes])
    violations = checker.violations + audit["violations"]
    print(*violations, Counter(text.partition(":")[0] for text in violations), sep="\n")
    return bool(violations)


if __name__ == "__main__":
    sys.exit(main())
