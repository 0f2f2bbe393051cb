"""Lists the crew reports in force for a table's frames, each with the newest reading of its breaker's sensors."""

from collections.abc import Callable

import numpy as np

from gridtwin.arrays import IndexArray, RecordArray
from gridtwin.model.catalog import list_element_keys
from gridtwin.model.frame import CrewReport, Evidence, StatusEvidence
from gridtwin.model.sensors import Position
from gridtwin.protocol.overrides import OverrideIndex
from gridtwin.telemetry.layout import TableLayout

_POSITIONS = int(Position.OPEN), int(Position.CLOSED)


def list_reports(
    layout: TableLayout,
    slots: RecordArray,
    index: OverrideIndex,
    overrides: RecordArray,
    areas: IndexArray,
    as_of_us: int,
    breakers: RecordArray,
    collect_sensor_evidence: Callable[[RecordArray], RecordArray],
) -> dict[int, list[CrewReport]]:
    """Return them by area, and mark each conflict with a fresh status in `breakers`, the rows of the ascending `areas`.

    `overrides` are the active rows of `index`. `collect_sensor_evidence` treats each given member as a breaker.
    """
    row_counts = layout.breaker_start[areas + 1] - layout.breaker_start[areas]
    first_rows = dict(zip(areas.tolist(), (np.cumsum(row_counts) - row_counts).tolist(), strict=True))
    overrides = overrides[overrides["position"] > 0]
    report_areas = layout.gateway_area[layout.sensor_gateway[overrides["sensor_index"]]].tolist()
    reports: dict[int, list[CrewReport]] = {}
    groups, system = layout.breaker_groups, layout.system
    for area, override in zip(report_areas, overrides.tolist(), strict=True):
        created_at_us, expires_at_us, overruled_at_us, disputed_at_us, confirmed_at_us, sensor, position = override
        if area not in first_rows or 0 < overruled_at_us <= as_of_us:
            continue
        breaker = int(system.sensor_target_index[sensor])
        members = groups.members[groups.start[breaker] : groups.start[breaker + 1]]
        statuses = []
        for member, row in zip(
            members["sensor_index"].tolist(), collect_sensor_evidence(members).tolist(), strict=True
        ):
            time_us, age_us, _, status_position, status_evidence, *_ = row
            suppressions = [item for item in index.list_suppressions(member) if item.created_at_us <= as_of_us]
            is_good = status_position in _POSITIONS and not slots["stamp"][member] & 0xFF
            statuses.append(
                StatusEvidence(
                    system.sensors.id[member].decode(),
                    time_us,
                    age_us,
                    status_position if is_good and status_evidence != Evidence.BAD_QUALITY else 0,
                    status_evidence,
                    suppressions[-1].expires_at_us if suppressions else 0,
                )
            )
        area_row = breaker - int(layout.breaker_start[area])
        target = breakers[first_rows[area] + area_row]
        report = CrewReport(
            int(list_element_keys(system, "breaker", slice(breaker, breaker + 1))[0]),
            created_at_us,
            position,
            expires_at_us,
            area_row,
            int(target["evidence"]),
            statuses,
            disputed_at_us if disputed_at_us <= as_of_us else 0,
            confirmed_at_us,
        )
        reports.setdefault(area, []).append(report)
        if report.evidence == Evidence.FRESH and target["position"] != position:
            target["evidence"] = Evidence.CONFLICT
    return reports
