"""Turns a finished N-1 run into alarm conditions: one for each element at risk, however many outages endanger it."""

from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from gridtwin.alarms.elements import Elements, IntegerColumn
from gridtwin.alarms.tracker import REMOVED_ELEMENT_ID
from gridtwin.arrays import Int64Array
from gridtwin.protocol.alarms import Condition, Priority
from gridtwin.protocol.contingencies import MAX_ALARM_COUNT, Contingency, ContingencyRun


class _Risk(NamedTuple):
    element_kind: str
    element_id: int
    name: str
    """The last part of the key."""
    priority: Priority
    is_beyond_deadband: bool
    row: Contingency


def _list_risks(run: ContingencyRun, generator_bus_ids: dict[int, int]) -> Iterator[_Risk]:
    for row in run.contingencies:
        if row.finding == "no_solution" and row.kind == "branch":
            yield _Risk("branch", row.id, "no_solution", "medium", True, row)
        elif row.finding == "no_solution":
            yield _Risk("bus", generator_bus_ids[row.id], "no_solution", "medium", True, row)
        for item in row.violations if row.finding == "limit" else ():
            if item.is_beyond_limit(item.value):
                element_kind = "branch" if item.kind == "overload" else "bus"
                yield _Risk(element_kind, item.element_id, item.kind, "low", item.raises_alarm(), row)


def _get_group(row: Contingency) -> str:
    return f"contingency/{row.kind}/{row.id}"


def _has_unlisted_violations(row: Contingency) -> bool:
    """Return whether the outage may take an element beyond its limit although the row does not list it."""
    is_truncated = row.violation_count > len(row.violations)
    return row.finding == "no_solution" or (
        is_truncated and row.violations[-1].is_beyond_limit(row.violations[-1].value)
    )


def _select_conditions(listed: Iterable[Condition]) -> list[Condition]:
    fields = Condition.__struct_fields__
    return [
        Condition(**{name: getattr(item, name) for name in fields}) for item in listed if item.kind == "contingency"
    ]


def _find_row(column: Sequence[int | str], value: int | str) -> int | None:
    assert isinstance(column, IntegerColumn)
    return column.find_row(value)


class ContingencyConditions:
    """The arguments are of one model. `branch_bus_ids` has the IDs of both buses, for each branch."""

    def __init__(
        self, elements: dict[str, Elements], generator_bus_ids: dict[int, int], branch_bus_ids: Int64Array
    ) -> None:
        self._elements, self._generator_bus_ids, self._branch_bus_ids = elements, generator_bus_ids, branch_bus_ids

    def _get_row(self, kind: str, element_id: int) -> int:
        row = _find_row(self._elements[kind].ids, element_id)
        assert row is not None, f"{kind} id={element_id} is not in the run's model"
        return row

    def list_changes_without_run(self, listed: Iterable[Condition], now: str, is_enabled: bool) -> list[Condition]:
        """Without a current run, the alarms are unknown, and take this model's IDs. If none will follow, they end."""
        changes = []
        for condition in _select_conditions(listed):
            kind, changed = condition.element_kind, condition
            elements, row = self._elements[kind], _find_row(self._elements[kind].keys, condition.key.split("/")[1])
            if row is not None:
                changed = replace(
                    changed, element_id=elements.ids[row], name=elements.names[row], area=int(elements.areas[row])
                )
            elif _find_row(elements.ids, condition.element_id) is not None:
                changed = replace(changed, element_id=REMOVED_ELEMENT_ID)
            if condition.ended_at is None:
                changed = replace(changed, is_unknown=True, ended_at=None if is_enabled and row is not None else now)
            if changed != condition:
                changes.append(changed)
        return changes

    def _create_condition(self, risk: _Risk, as_of: str) -> Condition:
        elements, row, outage = (
            self._elements[risk.element_kind],
            self._get_row(risk.element_kind, risk.element_id),
            risk.row,
        )
        is_branch = outage.kind == "branch"
        name = (
            self._elements["branch"].names[self._get_row("branch", outage.id)]
            if is_branch
            else f"generator {outage.id}"
        )
        return Condition(
            key=f"contingency/{elements.keys[row]}/{risk.element_kind}/{risk.name}",
            kind="contingency",
            priority=risk.priority,
            element_kind="branch" if risk.element_kind == "branch" else "bus",
            element_id=risk.element_id,
            name=elements.names[row],
            area=int(elements.areas[row]),
            group=_get_group(outage),
            cause=f"If {name} is lost: {outage.describe_finding()}",
            started_at=as_of,
        )

    def _is_unchecked(self, condition: Condition, unchecked_bus_ids: set[int]) -> bool:
        if condition.element_kind != "branch":
            return int(condition.element_id) in unchecked_bus_ids
        row = _find_row(self._elements["branch"].ids, condition.element_id)
        return row is not None and not unchecked_bus_ids.isdisjoint(self._branch_bus_ids[row].tolist())

    def list_changes(self, run: ContingencyRun, listed: Iterable[Condition]) -> list[Condition]:
        """Return the conditions that `run` raises, ends, or can no longer confirm. `listed` are the open alarms."""
        assert run.as_of is not None
        active = {item.key: item for item in _select_conditions(listed) if item.ended_at is None}
        unchecked_bus_ids, changes = set(run.unchecked_bus_ids), []
        unsimulated_bus_ids = unchecked_bus_ids - set(run.departing_bus_ids)
        found: dict[str, Condition] = {}
        for risk in _list_risks(run, self._generator_bus_ids):
            condition = self._create_condition(risk, run.as_of)
            if self._is_unchecked(condition, unsimulated_bus_ids):
                continue
            if (earlier := active.get(condition.key)) is not None:
                found.setdefault(condition.key, replace(condition, started_at=earlier.started_at, group=earlier.group))
            elif risk.is_beyond_deadband and condition.key not in found:
                found[condition.key] = condition
        has_all_rows = len(run.contingencies) >= run.finding_counts["no_solution"] + run.finding_counts["limit"]
        is_complete = has_all_rows and run.finished_count == run.outage_count and not run.cannot_answer
        undecided_groups = {_get_group(row) for row in run.contingencies if _has_unlisted_violations(row)}
        for key, condition in active.items():
            is_undecided = condition.group in undecided_groups and not key.endswith("/no_solution")
            if key in found:
                changes.append(found.pop(key))
            elif is_complete and not is_undecided and not self._is_unchecked(condition, unchecked_bus_ids):
                changes.append(replace(condition, ended_at=run.as_of, is_unknown=False))
            else:
                changes.append(replace(condition, is_unknown=True))
        active_counts = Counter(item.priority for item in changes if item.ended_at is None)
        changes = [item for item in changes if item != active[item.key]]
        for condition in found.values():
            active_counts[condition.priority] += 1
            if active_counts[condition.priority] <= MAX_ALARM_COUNT:
                changes.append(condition)
        return changes
