"""Turns a sequence of versions into the changes of alarm conditions. Work in Python is per change, not per element."""

from collections.abc import Iterator, Sequence
from typing import Any, cast

import numpy as np
from msgspec.structs import replace

from gridtwin.alarms.causes import Cause, CauseFinder
from gridtwin.alarms.elements import Elements
from gridtwin.alarms.rules import OFF_DELAY_US, RULES, SEVERE_OVERLOAD_PERCENT, AreaTelemetry, Finding, apply_rules
from gridtwin.alarms.timers import (
    MAX_SAMPLE_INTERVAL_US,
    UNKNOWN_DELAY_US,
    advance_injection_timers,
    advance_timers,
    create_timers,
)
from gridtwin.arrays import IndexArray
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.model.state import Label, State
from gridtwin.model.system import System
from gridtwin.model.times import format_time
from gridtwin.protocol.alarms import EARLIER_KEY_SUFFIX, AlarmKind, AlarmValue, Condition

REMOVED_ELEMENT_ID = -1
RECONNECTION_TIME_US = MAX_READING_AGE_US + MAX_SAMPLE_INTERVAL_US


class _KindTracker:
    """The timers and the active conditions of one kind."""

    def __init__(self, kind: AlarmKind, elements: Elements) -> None:
        self.kind = kind
        self.elements = elements
        self.active: dict[int, Condition] = {}
        """By row."""
        self.timers = create_timers(len(elements.keys))
        self._is_active = np.zeros(len(elements.keys), np.bool_)
        self._is_marked_unknown = np.zeros(len(elements.keys), np.bool_)
        self._worst = np.full(len(elements.keys), np.nan)
        self._listed_keys: dict[int, str] = {}
        """By row, the key of a listed condition. That of a breaker has its ID if a release before 0.5.0 raised it."""

    def _match_conditions(self, conditions: Sequence[Condition]) -> list[int | None]:
        """Return the row of each condition's element, or None if the model lacks it."""
        elements = self.elements
        if not elements.branch_ends:
            rows = {f"{self.kind}/{key}": row for row, key in enumerate(elements.keys)}
            return [rows.get(condition.key.removesuffix(EARLIER_KEY_SUFFIX)) for condition in conditions]
        end_rows = {end: row for row, end in enumerate(elements.branch_ends)}
        id_rows = {element_id: row for row, element_id in enumerate(elements.ids)}
        return [
            id_rows.get(condition.element_id) if condition.branch_end is None else end_rows.get(condition.branch_end)
            for condition in conditions
        ]

    def adopt_conditions(self, conditions: Sequence[Condition], as_of_us: int) -> Iterator[Condition]:
        """Continue the active ones of `conditions`, and yield all that the model has renamed or removed."""
        if not conditions:
            return
        ids = set(self.elements.ids)
        for condition, row in zip(conditions, self._match_conditions(conditions), strict=True):
            if row is None:
                element_id = REMOVED_ELEMENT_ID if condition.element_id in ids else condition.element_id
                adopted = replace(
                    condition, element_id=element_id, ended_at=condition.ended_at or format_time(as_of_us)
                )
            else:
                adopted = replace(condition, **self._describe_element(row))
                self._listed_keys[row] = condition.key.removesuffix(EARLIER_KEY_SUFFIX)
                if condition.ended_at is None:
                    self._record(row, adopted)
                    if condition.is_unknown:
                        self.timers["unknown_since_us"][row] = 0
            if adopted != condition:
                yield adopted

    def find_due_rows(self, finding: Finding) -> IndexArray:
        """Return the inactive rows whose on-delay has passed."""
        is_due = self.timers["violated_duration_us"] >= RULES[self.kind].on_delay_us
        return np.flatnonzero(is_due & finding.is_violated & ~self._is_active).astype(np.int32)

    def update_conditions(self, finding: Finding, as_of_us: int) -> Iterator[Condition]:
        """Yield the active conditions that have ended, worsened by a deadband, or turned unknown or known."""
        rows = np.flatnonzero(self._is_active)
        has_ended = self.timers["normal_since_us"][rows] <= as_of_us - OFF_DELAY_US
        is_unknown = self.timers["unknown_since_us"][rows] <= as_of_us - UNKNOWN_DELAY_US
        is_worse = np.zeros_like(has_ended)
        if finding.values is not None:
            values, worst = finding.values["value"][rows], self._worst[rows]
            is_worse = finding.is_violated[rows] & ((values - worst) / finding.signed_deadband >= 1)
            is_worse |= (values >= SEVERE_OVERLOAD_PERCENT) & (worst < SEVERE_OVERLOAD_PERCENT)
        for index in np.flatnonzero(has_ended | is_worse | (is_unknown != self._is_marked_unknown[rows])).tolist():
            row = int(rows[index])
            fields = self._describe_severity(finding, row) if is_worse[index] else {}
            if has_ended[index]:
                fields["ended_at"] = format_time(self.timers["normal_since_us"][row])
            yield self._record(row, replace(self.active[row], is_unknown=bool(is_unknown[index]), **fields))

    def raise_condition(self, finding: Finding, row: int, cause: Cause) -> Condition:
        condition = Condition(
            key=self._listed_keys.get(row, f"{self.kind}/{self.elements.keys[row]}"),
            kind=self.kind,
            element_kind=cast(Any, RULES[self.kind].element_kind),
            group=cause.group,
            cause=cause.text,
            started_at=format_time(self.timers["violated_since_us"][row]),
            **self._describe_element(row),
            **self._describe_severity(finding, row),
        )
        return self._record(row, condition)

    def _describe_element(self, row: int) -> dict[str, Any]:
        elements = self.elements
        fields = {"element_id": elements.ids[row], "name": elements.names[row], "area": int(elements.areas[row])}
        return fields | {"branch_end": elements.branch_ends[row] if elements.branch_ends else None}

    def _describe_severity(self, finding: Finding, row: int) -> dict[str, Any]:
        priority, timer = RULES[self.kind].priority, {name: column[row] for name, column in self.timers.items()}
        if finding.limits is None:
            return {"priority": priority}
        value, sigma, label, *_ = timer["worst"].tolist()
        worst = AlarmValue(
            value,
            float(f"{sigma:.3g}"),
            cast(Any, Label(label).name.lower()),
            int(timer["worst_version"]),
            format_time(timer["worst_as_of_us"]),
            float(finding.limits[row]),
            bool(timer["is_worst_lower_bound"]),
        )
        is_severe = self.kind == "overload" and value >= SEVERE_OVERLOAD_PERCENT
        return {"priority": "high" if is_severe else priority, "worst": worst}

    def _record(self, row: int, condition: Condition) -> Condition:
        is_active = condition.ended_at is None
        self._is_active[row], self._is_marked_unknown[row] = is_active, condition.is_unknown
        self._worst[row] = condition.worst.value if condition.worst else np.nan
        self.active[row] = condition
        if not is_active:
            del self.active[row]
        return condition


def _match_rows(elements: Elements, previous: Elements) -> tuple[IndexArray, IndexArray]:
    """Return the rows in `elements` and in `previous` of the elements that both have."""
    previous_rows = {key: row for row, key in enumerate(previous.keys)}
    matches = np.array([previous_rows.get(key, -1) for key in elements.keys], np.int32)
    return np.flatnonzero(matches >= 0).astype(np.int32), matches[matches >= 0]


class ConditionTracker:
    """Serves one model. `active` are the conditions that the alarm list has when the tracker starts, ended or not."""

    def __init__(self, system: System, elements: dict[str, Elements], active: Sequence[Condition]) -> None:
        self.system = system
        self.elements = elements
        self._causes = CauseFinder(system, elements)
        self._kinds = {kind: _KindTracker(kind, elements[rule.element_kind]) for kind, rule in RULES.items()}
        self._inherited = active
        self._as_of_us: int | None = None
        self._version = 0
        self._injection_remaining_us = np.zeros(len(elements["bus"].keys), np.int64)
        self._move_remaining_us = np.zeros(len(elements["gateway"].keys), np.int64)
        """Versions call a gateway silent from its move to another area, or an outage, until its first report."""

    def inherit_timers(self, previous: "ConditionTracker") -> None:
        """Continue the samples of `previous`, which may serve another model."""
        matches = {kind: _match_rows(elements, previous.elements[kind]) for kind, elements in self.elements.items()}
        self._as_of_us, self._version = previous._as_of_us, previous._version
        for kind, tracker in self._kinds.items():
            rows, previous_rows = matches[RULES[kind].element_kind]
            for name, column in previous._kinds[kind].timers.items():
                tracker.timers[name][rows] = column[previous_rows]
        rows, previous_rows = matches["bus"]
        self._injection_remaining_us[rows] = previous._injection_remaining_us[previous_rows]
        rows, previous_rows = matches["gateway"]
        is_unmoved = self.elements["gateway"].areas[rows] == previous.elements["gateway"].areas[previous_rows]
        self._move_remaining_us[:] = RECONNECTION_TIME_US
        self._move_remaining_us[rows[is_unmoved]] = previous._move_remaining_us[previous_rows[is_unmoved]]
        self._causes.inherit_operations(previous._causes, matches["branch"], matches["breaker"])

    def sample_version(
        self, state: State, areas: Sequence[AreaTelemetry], version: int, as_of_us: int
    ) -> dict[AlarmKind, Finding]:
        """Advance the timers without changing a condition. `state` is that of the whole grid."""
        elapsed_us = 0 if self._as_of_us is None else as_of_us - self._as_of_us
        interval_us = elapsed_us if 0 <= elapsed_us <= MAX_SAMPLE_INTERVAL_US else None
        is_consecutive = version == self._version + 1 and elapsed_us > 0
        covered_us = min(elapsed_us, MAX_SAMPLE_INTERVAL_US) if is_consecutive else interval_us
        self._as_of_us, self._version = as_of_us, version
        self._causes.record_operations(state, as_of_us)
        advance_injection_timers(self._injection_remaining_us, state, self.system.grid.base_mva, covered_us)
        self._move_remaining_us -= MAX_SAMPLE_INTERVAL_US if interval_us is None else interval_us
        if elapsed_us > MAX_READING_AGE_US:  # The cluster may have been down, and the gateways unable to report.
            self._move_remaining_us[:] = RECONNECTION_TIME_US
        findings = apply_rules(self.system, state, areas, self._injection_remaining_us > 0, self._move_remaining_us > 0)
        for kind, tracker in self._kinds.items():
            advance_timers(tracker.timers, findings[kind], version, as_of_us, interval_us, is_consecutive)
        return findings

    def evaluate_version(
        self, state: State, areas: Sequence[AreaTelemetry], version: int, as_of_us: int
    ) -> list[Condition]:
        """Sample a version, and return the conditions that have changed, each once."""
        changed: list[Condition] = []
        for kind, tracker in self._kinds.items():
            conditions = [item for item in self._inherited if item.kind == kind]
            changed += tracker.adopt_conditions(conditions, as_of_us)
        findings = self.sample_version(state, areas, version, as_of_us)
        for kind, tracker in self._kinds.items():
            finding = findings[kind]
            rows = tracker.find_due_rows(finding)
            changed += tracker.update_conditions(finding, as_of_us)
            if not len(rows):
                continue
            if tracker.elements.buses is not None:
                causes = self._causes.find_grid_causes(kind, tracker.elements.buses[rows], state)
            else:
                silent = self._kinds["silent_gateway"].active.values()
                is_silent = findings["silent_gateway"].is_violated
                causes = self._causes.find_telemetry_causes(tracker.elements.areas[rows], is_silent, silent, as_of_us)
            for row, cause in zip(rows.tolist(), causes, strict=True):
                changed.append(tracker.raise_condition(finding, row, cause))
        self._inherited = ()
        return list({condition.key: condition for condition in changed}.values())
