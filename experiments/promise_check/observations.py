"""A run's records, with every state decoded into the columns of the ground truth."""

import functools
import hashlib
import json
import pickle
from dataclasses import dataclass

import numpy as np

from experiments.promise_check.field import ADDED_BUS_ID
from experiments.promise_check.readings import READING_DTYPE, load_gateway_records
from gridtwin.model.state import concatenate_states
from gridtwin.versions import codec

UNKNOWN, OBSERVED, INFERRED = 0, 1, 2
OVERRIDE_FLAG = 4
decode_keyframe = functools.lru_cache(64)(codec.decode_keyframe)


@dataclass
class Snapshot:
    received_s: float
    version: int
    as_of_s: float
    model_hash: str
    digests: dict
    """By area. The fields below are None unless the state has every area."""
    cells: np.ndarray = None
    breakers: np.ndarray = None
    energized: np.ndarray = None
    setting_kinds: tuple = ()
    what_if_digest: str = ""


def list_analog_fields(table):
    return [np.nan_to_num(table["value"]).astype("<f8"), table["label"]]


class Observations:
    def __init__(self, directory):
        self.field = field = pickle.loads((directory / "field.pickle").read_bytes())
        self.record = record = pickle.loads((directory / "clients.pickle").read_bytes())
        self.sent, self.acknowledged, self.gateway_records = load_gateway_records(directory)
        self.start_s, self.models = record["start_s"], record["models"]
        self.variants = {name: int(ADDED_BUS_ID in model.buses.id) for name, model in self.models.items()}
        self.rows = {
            name: (
                np.argsort(model.buses.id)[: field.bus_count],
                np.argsort(model.branches.id)[: field.branch_count],
                np.argsort([int(text.removeprefix("cb-")) for text in model.breakers.id]),
            )
            for name, model in self.models.items()
        }
        self.versions = [self.decode_update(*item) for item in record["versions"]]
        self.partial_versions = [self.decode_update(*item) for item in record["partial_versions"]]
        self.rereads = [self.decode_update(0, item) for item in record["rereads"]]
        self.past_states = [(*item[1:3], self.decode_update(item[0], item[3])) for item in record["past_states"]]
        self.polls = [(*item[:4], json.loads(item[4])) for item in record["polls"]]
        indices = {sensor.id: index for index, sensor in enumerate(field.sensors)}
        stored = np.concatenate(record["stored"])
        self.stored = np.zeros(len(stored), READING_DTYPE)
        self.stored["sensor"] = [indices[record["sensor_keys"][key]] for key in stored["sensor_index"].tolist()]
        self.stored["time_us"], self.stored["value"] = stored["event_time_us"], stored["value"]
        self.stored["quality"] = stored["quality"]
        self.flagged_conflicts = set(self.stored[["sensor", "time_us"]][stored["is_conflict"] != 0].tolist())

    @functools.cached_property
    def false_reports(self):
        """The breaker, the time of the report, and that of the acknowledgement of the readings that refute it."""
        batches = np.array([(*row[:2], row[7] / 1e6 - self.start_s) for row in self.gateway_records["acknowledged"]])
        reports = []
        for report in (item for item in self.record["crew_reports"] if item.get("is_false", True)):
            is_own = batches[:, 1] == self.field.bus_gateways[self.field.ends.ravel()[report["breaker"]]]
            is_later = batches[:, 2] > report.get("acknowledged_s", report["sent_s"] + 30) + 1.5
            reports.append((report["breaker"], report["sent_s"], batches[is_own & is_later, 0].min(initial=np.inf)))
        return reports

    def decode_update(self, received_s, update):
        version, as_of_s, model_hash, keyframes, deltas = update
        states = {area: codec.decode_state(decode_keyframe(keyframes[area]), deltas[area]) for area in sorted(deltas)}
        digests = {area: hashlib.sha256(keyframes[area] + deltas[area]).digest() for area in deltas}
        snapshot = Snapshot(received_s, version, as_of_s, model_hash, digests)
        if model_hash in self.models and len(states) == len(self.models[model_hash].areas.bus_start) - 1:
            state, (buses, branches, breakers) = concatenate_states(list(states.values())), self.rows[model_hash]
            snapshot.cells = np.concatenate([state.buses[buses].ravel(), state.branches[branches, :4].ravel()])
            snapshot.breakers, snapshot.energized = state.breakers[breakers], state.energized[buses]
            snapshot.setting_kinds = tuple(state.settings["kind"].tolist())
            tables = [*list_analog_fields(state.buses), *list_analog_fields(state.branches), state.breakers["position"]]
            tables.append(np.nan_to_num(state.settings["value"]))
            snapshot.what_if_digest = hashlib.sha256(b"".join(table.tobytes() for table in tables)).hexdigest()
        return snapshot

    def list_areas(self, model_hash, table):
        """Return the area of each bus (table 0) or breaker (table 2) of the ground truth."""
        areas = self.models[model_hash].areas
        return (
            np.searchsorted(areas.breaker_start if table else areas.bus_start, self.rows[model_hash][table], "right")
            - 1
        )

    def get_truths(self, time_s, window_s):
        return self.field.signals[self.field.find_state(time_s - window_s) : self.field.find_state(time_s) + 1]

    def describe_cell(self, snapshot, index):
        row, column = divmod(int(index), 4)
        name = f"bus {row}" if row < self.field.bus_count else f"branch {row - self.field.bus_count}"
        cell, truth = snapshot.cells[index], self.get_truths(snapshot.as_of_s, 0)[0, index]
        return (
            f"version={snapshot.version} as_of_s={snapshot.as_of_s:.2f} {name} {column=}: {cell['value']:.3f} +- "
            f"{cell['sigma']:.3f} label={cell['label']} reason={cell['reason']} flags={cell['flags']}, {truth=:.3f}"
        )
