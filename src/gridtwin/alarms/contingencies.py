"""Turns a finished N-1 run into alarm conditions: one for each element at risk, however many outages endanger it."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from msgspec.structs import replace

from gridtwin.alarms.elements import Elements
from gridtwin.protocol.alarms import EARLIER_KEY_SUFFIX, Condition, Priority
from gridtwin.protocol.contingencies import Contingency, ContingencyRun, OutageViolation

MAX_ACTIVE_COUNT = 100
"""The N-1 list has the rest. Alarms about what may happen must not bury those about what has happened."""
LOADING_DEADBAND_PERCENT = 2.0
VOLTAGE_DEADBAND_PU = 0.005
"""An alarm is raised this far beyond the limit, and ends within it. A run lists no value within the limit."""


class _Risk(NamedTuple):
    element_kind: str
    element_id: int
    name: str
    """The last part of the key."""
    priority: Priority
    is_beyond_deadband: bool
    row: Contingency


def _is_beyond_limit(violation: OutageViolation, value: float, has_deadband: bool = False) -> bool:
    deadband = has_deadband * (LOADING_DEADBAND_PERCENT if violation.kind == "overload" else VOLTAGE_DEADBAND_PU)
    return (violation.limit - value if violation.kind == "under_voltage" else value - violation.limit) > deadband


def _list_risks(run: ContingencyRun, generator_bus_ids: dict[int, int]) -> Iterator[_Risk]:
    for row in run.contingencies:
        if row.finding == "no_solution" and row.kind == "branch":
            yield _Risk("branch", row.id, "no_solution", "medium", True, row)
        elif row.finding == "no_solution":
            yield _Risk("bus", generator_bus_ids[row.id], "no_solution", "medium", True, row)
        for item in row.violations if row.finding == "limit" else ():
            if _is_beyond_limit(item, item.value):
                # An element that is beyond its limit already has an alarm of its own.
                is_raised = _is_beyond_limit(item, item.value, True) and not _is_beyond_limit(item, item.base_value)
                yield _Risk(
                    "branch" if item.kind == "overload" else "bus", item.element_id, item.kind, "low", is_raised, row
                )


def _select_active(listed: Iterable[Condition]) -> dict[str, Condition]:
    return {
        item.key: Condition(**{name: getattr(item, name) for name in Condition.__struct_fields__})
        for item in listed
        if item.kind == "contingency" and item.ended_at is None and not item.key.endswith(EARLIER_KEY_SUFFIX)
    }


def list_changes_without_run(listed: Iterable[Condition], ended_at: str | None) -> list[Condition]:
    """Without a current run, the alarms are unknown. With `ended_at`, no run will follow, so they end."""
    active = _select_active(listed).values()
    return [replace(item, is_unknown=True, ended_at=ended_at) for item in active if ended_at or not item.is_unknown]


class ContingencyConditions:
    """`elements` and `generator_bus_ids` are those of the run's model."""

    def __init__(self, elements: dict[str, Elements], generator_bus_ids: dict[int, int]) -> None:
        self._elements, self._generator_bus_ids = elements, generator_bus_ids
        self._rows = {kind: {key: row for row, key in enumerate(elements[kind].ids)} for kind in ("bus", "branch")}

    def _create_condition(self, risk: _Risk, as_of: str) -> Condition:
        elements, row, outage = (
            self._elements[risk.element_kind],
            self._rows[risk.element_kind][risk.element_id],
            risk.row,
        )
        is_branch = outage.kind == "branch"
        name = (
            self._elements["branch"].names[self._rows["branch"][outage.id]] if is_branch else f"generator {outage.id}"
        )
        return Condition(
            key=f"contingency/{elements.keys[row]}/{risk.element_kind}/{risk.name}",
            kind="contingency",
            priority=risk.priority,
            element_kind="branch" if risk.element_kind == "branch" else "bus",
            element_id=risk.element_id,
            name=elements.names[row],
            area=int(elements.areas[row]),
            group=f"contingency/{outage.kind}/{outage.id}",
            cause=f"If {name} is lost: {outage.describe_finding()}",
            started_at=as_of,
        )

    def _is_unchecked(self, condition: Condition, unchecked_bus_ids: set[int]) -> bool:
        elements, row = (
            self._elements[condition.element_kind],
            self._rows[condition.element_kind].get(condition.element_id),
        )
        assert elements.buses is not None
        return row is not None and self._elements["bus"].ids[elements.buses[row]] in unchecked_bus_ids

    def list_changes(self, run: ContingencyRun, listed: Iterable[Condition]) -> list[Condition]:
        """Return the conditions that `run` raises, ends, or can no longer confirm. `listed` are the open alarms."""
        assert run.as_of is not None
        active = _select_active(listed)
        found: dict[str, Condition] = {}
        for risk in _list_risks(run, self._generator_bus_ids):
            condition = self._create_condition(risk, run.as_of)
            if (earlier := active.get(condition.key)) is not None:
                found.setdefault(condition.key, replace(condition, started_at=earlier.started_at, group=earlier.group))
            elif risk.is_beyond_deadband and condition.key not in found:
                found[condition.key] = condition
        has_all_rows = len(run.contingencies) >= run.finding_counts["no_solution"] + run.finding_counts["limit"]
        is_complete = has_all_rows and run.finished_count == run.outage_count and not run.cannot_answer
        unchecked_bus_ids, changes = set(run.unchecked_bus_ids), []
        for key, condition in active.items():
            if key in found:
                changes.append(found.pop(key))
            elif is_complete and not self._is_unchecked(condition, unchecked_bus_ids):
                changes.append(replace(condition, ended_at=run.as_of, is_unknown=False))
            else:
                changes.append(replace(condition, is_unknown=True))
        room = MAX_ACTIVE_COUNT - sum(item.ended_at is None for item in changes)
        return [item for item in changes if item != active[item.key]] + list(found.values())[: max(room, 0)]
