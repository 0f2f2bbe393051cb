"""Turns a sequence of versions into the changes of alarm conditions. Work in Python is per change, not per element."""

from collections.abc import Iterator, Sequence
from typing import Any, cast

import numpy as np
from msgspec.structs import replace

from gridtwin.alarms.causes import Cause, CauseFinder
from gridtwin.alarms.elements import Elements
from gridtwin.alarms.rules import OFF_DELAY_US, RULES, SEVERE_OVERLOAD_PERCENT, AreaTelemetry, Finding, apply_rules
from gridtwin.arrays import IndexArray
from gridtwin.model.state import Label, State
from gridtwin.model.system import System
from gridtwin.model.times import format_time
from gridtwin.protocol.alarms import AlarmKind, AlarmValue, Condition

UNKNOWN_DELAY_US = 2_000_000
"""A value that is unknown for less, as after switching, neither marks its alarm nor restarts the on-delay."""
_NEVER = np.iinfo(np.int64).max


class _KindTracker:
    """The timers and the active conditions of one kind."""

    def __init__(self, kind: AlarmKind, elements: Elements) -> None:
        self.kind = kind
        self.elements = elements
        self.active: dict[int, Condition] = {}
        """By row."""
        self._is_active = np.zeros(len(elements.keys), np.bool_)
        self._is_marked_unknown = np.zeros(len(elements.keys), np.bool_)
        self._worst = np.full(len(elements.keys), np.nan)
        self._differs_since_us = np.full(len(elements.keys), _NEVER)
        """Since when an inactive row has been violated, or an active one normal."""
        self._unknown_since_us = np.full(len(elements.keys), _NEVER)

    def adopt_conditions(self, conditions: Sequence[Condition], as_of_us: int) -> Iterator[Condition]:
        """Continue `conditions`, and yield those that the model has renamed or removed."""
        rows = {f"{self.kind}/{key}": row for row, key in enumerate(self.elements.keys)} if conditions else {}
        for condition in conditions:
            if (row := rows.get(condition.key)) is None:
                yield replace(condition, ended_at=format_time(as_of_us))
                continue
            if self._record(row, replace(condition, **self._describe_element(row))) != condition:
                yield self.active[row]
            if condition.is_unknown:
                self._unknown_since_us[row] = 0

    def advance_timers(self, finding: Finding, as_of_us: int) -> IndexArray:
        """Return the rows whose on-delay has passed."""
        self._unknown_since_us = np.where(finding.is_unknown, np.minimum(self._unknown_since_us, as_of_us), _NEVER)
        is_interrupted = finding.is_unknown & (self._unknown_since_us > as_of_us - UNKNOWN_DELAY_US)
        is_pending = finding.is_violated | (is_interrupted & (self._differs_since_us != _NEVER))
        differs = np.where(self._is_active, finding.is_normal, is_pending)
        self._differs_since_us = np.where(differs, np.minimum(self._differs_since_us, as_of_us), _NEVER)
        is_due = self._differs_since_us <= as_of_us - RULES[self.kind].on_delay_us
        return np.flatnonzero(is_due & finding.is_violated).astype(np.int32)

    def update_conditions(self, finding: Finding, version: int, as_of_us: int) -> Iterator[Condition]:
        """Yield the active conditions that have ended, worsened by a deadband, or turned unknown or known."""
        has_ended = self._differs_since_us <= as_of_us - OFF_DELAY_US
        is_unknown = self._unknown_since_us <= as_of_us - UNKNOWN_DELAY_US
        is_worse = np.zeros_like(has_ended)
        if finding.values is not None:
            values = finding.values["value"]
            is_worse = finding.is_violated & ((values - self._worst) / finding.signed_deadband >= 1)
            is_worse |= (values >= SEVERE_OVERLOAD_PERCENT) & (self._worst < SEVERE_OVERLOAD_PERCENT)
        is_changed = has_ended | is_worse | (is_unknown != self._is_marked_unknown)
        for row in np.flatnonzero(self._is_active & is_changed).tolist():
            fields = self._describe_severity(finding, row, version, as_of_us) if is_worse[row] else {}
            if has_ended[row]:
                fields["ended_at"] = format_time(self._differs_since_us[row])
            yield self._record(row, replace(self.active[row], is_unknown=bool(is_unknown[row]), **fields))

    def raise_condition(self, finding: Finding, row: int, cause: Cause, version: int, as_of_us: int) -> Condition:
        condition = Condition(
            key=f"{self.kind}/{self.elements.keys[row]}",
            kind=self.kind,
            element_kind=cast(Any, RULES[self.kind].element_kind),
            group=cause.group,
            cause=cause.text,
            started_at=format_time(self._differs_since_us[row]),
            **self._describe_element(row),
            **self._describe_severity(finding, row, version, as_of_us),
        )
        return self._record(row, condition)

    def _describe_element(self, row: int) -> dict[str, Any]:
        elements = self.elements
        return {"element_id": elements.ids[row], "name": elements.names[row], "area": int(elements.areas[row])}

    def _describe_severity(self, finding: Finding, row: int, version: int, as_of_us: int) -> dict[str, Any]:
        priority = RULES[self.kind].priority
        if finding.values is None or finding.limits is None:
            return {"priority": priority}
        value, sigma, label, *_ = finding.values[row].tolist()
        label_name: Any = Label(label).name.lower()
        limit = float(finding.limits[row])
        return {
            "priority": "high" if self.kind == "overload" and value >= SEVERE_OVERLOAD_PERCENT else priority,
            "worst": AlarmValue(value, float(f"{sigma:.3g}"), label_name, version, format_time(as_of_us), limit),
        }

    def _record(self, row: int, condition: Condition) -> Condition:
        is_active = condition.ended_at is None
        if is_active != self._is_active[row]:
            self._differs_since_us[row] = _NEVER
        self._is_active[row], self._is_marked_unknown[row] = is_active, condition.is_unknown
        self._worst[row] = condition.worst.value if condition.worst else np.nan
        self.active[row] = condition
        if not is_active:
            del self.active[row]
        return condition


class ConditionTracker:
    """Serves one model. `active` are the conditions that the alarm list has when the tracker starts."""

    def __init__(self, system: System, elements: dict[str, Elements], active: Sequence[Condition]) -> None:
        self.system = system
        self._causes = CauseFinder(system, elements)
        self._kinds = {kind: _KindTracker(kind, elements[rule.element_kind]) for kind, rule in RULES.items()}
        self._inherited = active

    def evaluate_version(
        self, state: State, areas: Sequence[AreaTelemetry], version: int, as_of_us: int
    ) -> list[Condition]:
        """Return the conditions that have changed, each once. `state` is that of the whole grid."""
        self._causes.record_operations(state, as_of_us)
        findings = apply_rules(self.system, state, areas)
        changed: list[Condition] = []
        for kind, tracker in self._kinds.items():
            finding = findings[kind]
            changed += tracker.adopt_conditions([item for item in self._inherited if item.kind == kind], as_of_us)
            rows = tracker.advance_timers(finding, as_of_us)
            changed += tracker.update_conditions(finding, version, as_of_us)
            if not len(rows):
                continue
            if tracker.elements.buses is not None:
                causes = self._causes.find_grid_causes(kind, tracker.elements.buses[rows], state)
            else:
                silent = self._kinds["silent_gateway"].active.values()
                is_silent = findings["silent_gateway"].is_violated
                causes = self._causes.find_telemetry_causes(tracker.elements.areas[rows], is_silent, silent, as_of_us)
            for row, cause in zip(rows.tolist(), causes, strict=True):
                changed.append(tracker.raise_condition(finding, row, cause, version, as_of_us))
        self._inherited = ()
        return list({condition.key: condition for condition in changed}.values())
