"""The first stage: from an area's frame to the verdicts, positions and point with which the solve starts."""

import numpy as np

from gridtwin.arrays import IndexArray, RecordArray
from gridtwin.estimation.compilation import compile_entry, compile_stage
from gridtwin.estimation.explanations import residuals
from gridtwin.estimation.explanations.explainer import Explainer
from gridtwin.estimation.explanations.running import Budget, Urgency
from gridtwin.estimation.explanations.screening import Screening
from gridtwin.estimation.measurements import bursts, expiry, facts, failures, readings, steps
from gridtwin.estimation.measurements.settings import ReportedSettings
from gridtwin.estimation.network import breakers, cuts, dead_islands, islands, operations, physics, reports
from gridtwin.estimation.network.layout import Tables
from gridtwin.estimation.parameters import (
    EVENT_SPREAD_US,
    LATE_GATEWAY_AGE_US,
    MAX_DEFERRAL_US,
    MAX_FAILURE_COUNT,
    MAX_POCKET_PASS_COUNT,
    POCKET_SCORE_RATIO,
    URGENT_SIGMAS,
)
from gridtwin.estimation.publication import relaxation
from gridtwin.estimation.solver import convergence, starts, variances
from gridtwin.estimation.stages.context import AreaContext, Inputs
from gridtwin.model.frame import NO_AGE_US, Frame
from gridtwin.model.gateways import update_statuses
from gridtwin.model.sensors import MAX_READING_AGE_US


@compile_entry
def _store_gateway_ages(inputs: Inputs, gateway_age_us: IndexArray) -> None:
    inputs.min_gateway_age_us = NO_AGE_US
    for gateway in range(len(gateway_age_us)):
        inputs.gateway_age_us[gateway] = gateway_age_us[gateway]
        inputs.min_gateway_age_us = min(inputs.min_gateway_age_us, gateway_age_us[gateway])


@compile_entry
def _detect_missed_change(inputs: Inputs, tables: Tables, change_age_us: int, is_new: bool) -> bool:
    """Return whether a late gateway's readings precede the latest change, and no earlier attempt has said so."""
    for index in tables.tie_ends:
        if tables.ends[index].step_size > 0:
            change_age_us = min(change_age_us, tables.ends[index].step_age_us)
    is_missed = False
    for gateway, age_us in enumerate(inputs.gateway_age_us):
        has_missed = EVENT_SPREAD_US < age_us <= MAX_READING_AGE_US and age_us + EVENT_SPREAD_US > change_age_us
        is_missed |= has_missed and (is_new or not inputs.has_missed_change[gateway])
        inputs.has_missed_change[gateway] = has_missed
    return is_missed


@compile_stage
def _start_attempt(area: AreaContext, gateway_age_us: IndexArray, as_of_us: int) -> int:
    """Return the time since the previous estimate, or -1 without one."""
    inputs, start, progress = area.inputs, area.start, area.progress
    _store_gateway_ages(inputs, gateway_age_us)
    if inputs.has_frame:
        update_statuses(area.states.gateways, as_of_us, gateway_age_us)
    physics.copy_point(area.tables.estimate_point, area.tables.point)
    if start.failure_count >= MAX_FAILURE_COUNT:
        start.failure_count, start.is_flat, start.needs_screening = 0, True, True
    elapsed_us = -1 if start.is_cold else min(max(as_of_us - inputs.as_of_us, 0), NO_AGE_US)
    variances.start_attempt(area.variances, as_of_us, inputs.as_of_us)
    inputs.is_next_attempt_near = inputs.is_live and 0 <= elapsed_us < MAX_DEFERRAL_US
    inputs.as_of_us, inputs.elapsed_us = as_of_us, max(elapsed_us, 0)
    progress.has_failed, progress.residual_score, progress.untested_us = False, 0.0, inputs.elapsed_us
    return elapsed_us


@compile_stage
def _load_tables(
    area: AreaContext,
    frame: tuple[RecordArray, RecordArray, RecordArray, IndexArray],
    tie_table: RecordArray,
    as_of_us: int,
    is_changed: bool,
) -> tuple[bool, bool, bool, bool, bool]:
    """Load the readings and reports of `frame`, without verdicts. `is_changed` if a setting has changed.

    Returns:
        Whether the area needs screening; whether a discarded reading or a failed gateway may have recovered; whether a
        step has turned out to be noise; whether the grid has changed; and whether a late gateway has missed a change.
    """
    (quantities, frame_breakers, excluded, ages_us), tables, history = frame, area.tables, area.operations
    elapsed_us, is_cold = _start_attempt(area, ages_us, as_of_us), area.start.is_cold
    if operations.filter_frame(history, quantities, frame_breakers, tie_table, as_of_us):
        quantities = history.quantities
    is_changed, history.has_new_operation = is_changed or history.has_new_operation, False
    has_switched, switching_age_us = readings.load_reports(tables, history.reported, ages_us)
    is_filtered, has_revoked_step = bursts.filter_quantities(area.bursts, quantities, ages_us, as_of_us)
    if is_filtered:
        quantities = area.bursts.filtered
    step_age_us, has_returned, is_unpredicted = facts.record_facts(
        tables, area.quantity_map, quantities, ages_us, as_of_us
    )
    if area.inputs.has_frame:
        has_returned |= failures.update_failures(area.failures, excluded, as_of_us)
    times_us = as_of_us, min(switching_age_us, step_age_us), elapsed_us
    has_large_innovation = readings.load_quantities(tables, times_us)
    if area.inputs.is_live:
        expiry.expire_silent_gateways(tables, ages_us)
    operations.restore_change_ages(history, as_of_us)
    dead_islands.mark_witnessed_outages(tables)
    reports.void_doubted_reports(tables, history.reported, as_of_us, is_cold)
    cuts.void_possible_cuts(tables, tie_table, is_cold)
    steps.discount_hidden_steps(tables, tie_table, area.inputs.elapsed_us)
    expiry.discount_expired_gateways(tables, ages_us)
    is_changed |= is_unpredicted
    is_missed = _detect_missed_change(area.inputs, tables, times_us[1], is_changed)
    return has_switched or has_large_innovation, has_returned, has_revoked_step, is_changed, is_missed


@compile_stage
def _derive_topology(area: AreaContext) -> tuple[bool, bool, bool, bool]:
    """Derive energization and positions from the verdicts.

    Returns:
        Whether the set of dead buses has changed; whether a new one reads exactly 0; whether only a search can decide
        a position; and whether a branch has closed.
    """
    is_changed, has_exact_zero = readings.classify_buses(area.tables)
    is_undecided = breakers.choose_positions(area.tables)
    is_undecided |= reports.mark_unconfirmed_openings(area.tables, area.inputs.is_live)
    return is_changed, has_exact_zero, is_undecided, breakers.assign_modes(area.tables, True)


@compile_stage
def _update_relaxation(area: AreaContext, tie_table: RecordArray) -> bool:
    """Return whether equations were restored."""
    inputs = area.inputs
    is_restored = relaxation.restore_branches(area.relaxation, inputs.as_of_us, tie_table, inputs.is_live)
    if inputs.is_live:
        relaxation.relax_returning_gateways(area.relaxation, inputs.as_of_us, inputs.gateway_age_us)
    return is_restored


class Loader:
    def __init__(
        self, area: AreaContext, explainer: Explainer, screening: Screening, settings: ReportedSettings
    ) -> None:
        self._area, self._explainer, self._screening, self._settings = area, explainer, screening, settings
        self._is_late = np.ones(len(area.inputs.gateway_age_us), np.bool_)
        self._has_pocket = False
        self.is_estimated = False
        """Whether the rows hold the flows and variances of a solve of this attempt."""

    def load_frame(self, frame: Frame, as_of_us: int, tie_table: RecordArray, has_new_setting: bool) -> None:
        """Start an attempt: apply the conclusion, and screen the readings if anything changed."""
        area, explainer, self.is_estimated = self._area, self._explainer, False
        inputs, start = area.inputs, area.start
        tables = frame.quantities, frame.breakers, frame.excluded, frame.gateway_age_us
        is_needed, has_returned, has_revoked_step, is_changed, is_missed = _load_tables(
            area, tables, tie_table, as_of_us, has_new_setting
        )
        has_returned |= has_revoked_step and explainer.conclusion is not None
        was_unresolved = explainer.is_unresolved
        is_concluded = explainer.start_attempt(as_of_us)
        if is_concluded and was_unresolved and not explainer.is_unresolved:
            explainer.load_start()
            start.is_flat = False
        if (is_missed or (is_changed and (explainer.has_slow_sensors or area.has_deadbands))) and area.rejects_bad_data:
            # Without redundancy, an old reading beside a new one leaves no residual.
            explainer.request_search(Urgency.DEFERRABLE)
        if explainer.has_open_positions:
            was_late, self._is_late = self._is_late, frame.gateway_age_us > LATE_GATEWAY_AGE_US
            has_returned |= explainer.has_distrusted_gateways and bool((was_late & ~self._is_late).any())
            if is_needed:
                explainer.request_challenge()
        if has_returned:
            residuals.readmit_returned_readings(area.tables, as_of_us - inputs.elapsed_us)
            explainer.request_challenge()
        is_needed |= self._apply_conclusion()
        is_needed |= _update_relaxation(area, tie_table)
        if is_needed or is_concluded or start.needs_screening:
            self._screen_readings()
        if inputs.is_live and inputs.has_frame and (is_concluded or explainer.is_unresolved or explainer.is_overdue):
            self._withhold_unexplained()
        start.needs_screening = True

    def _apply_conclusion(self, keeps_pocket: bool = False) -> bool:
        """Derive verdicts, energization and positions. Return whether the area's topology has changed."""
        area, explainer, conclusion = self._area, self._explainer, self._explainer.conclusion
        if self._has_pocket and not keeps_pocket:
            area.tables.buses["is_unexplained"] = self._has_pocket = False
        if conclusion is not None and conclusion.is_unexplained.any():
            area.tables.buses["is_unexplained"][: area.tables.own_count] |= conclusion.is_unexplained
            self._has_pocket = True
        is_setting_changed = len(self._settings.rows) > 0 and self._settings.mark_unknown_settings(
            area.tables, area.failures.find_unreliable_gateways(), explainer.distrusted_status_gateways
        )
        is_impossible = explainer.apply_verdicts()
        is_changed, has_exact_zero, is_undecided, has_closed = _derive_topology(area)
        is_changed |= is_setting_changed
        if (is_impossible or is_changed or is_undecided) and area.rejects_bad_data:
            explainer.request_search(Urgency.URGENT if has_exact_zero else Urgency.PROMPT)
        return has_closed or is_changed or self._has_pocket

    def _screen_readings(self) -> None:
        """Fit the area by itself, and request a search if that shows a conflict."""
        area, screening = self._area, self._screening
        tables, start, progress, point = area.tables, area.start, area.progress, area.tables.point.copy()
        if (start.is_flat or start.is_cold) and not starts.can_solve_alone(tables):
            breakers.assign_modes(tables, True)
            islands.repair_start(tables, start.is_flat)
            if start.is_flat:
                starts.spread_phase_shifts(tables)
            tables.estimate_point[:] = tables.point
            start.is_flat = self.is_estimated = False
            screening.score = 0.0
            return
        self.is_estimated = screening.run(start.is_flat)
        progress.has_failed = area.rejects_bad_data and not screening.is_trusted
        if progress.has_failed:
            tables.point[:] = tables.estimate_point[:] = point
        self.is_estimated &= not progress.has_failed
        start.is_flat &= progress.has_failed
        if area.rejects_bad_data and (progress.has_failed or screening.score > 0):
            is_urgent = progress.has_failed or screening.score > URGENT_SIGMAS
            self._explainer.report_conflict(Urgency.URGENT if is_urgent else Urgency.DEFERRABLE)

    def advance_search(self, budget: Budget) -> None:
        """Adopt a search's conclusion if it ends within the budget. Whatever stays unexplained becomes a pocket."""
        if not self._area.inputs.has_frame:
            return
        if self._explainer.advance_search(budget):
            if self._area.progress.has_failed or self._screening.score > URGENT_SIGMAS:
                self._explainer.load_start()
                self._area.start.is_flat = False
            self._apply_conclusion()
            self._screen_readings()
        elif not self._explainer.is_unresolved:
            return
        self._withhold_unexplained()

    def _withhold_unexplained(self) -> None:
        """Make a pocket of the buses that an urgent search has yet to decide, and of those at large residuals."""
        tables, screening = self._area.tables, self._screening
        if (is_undecided := self._explainer.find_undecided_buses()).any():
            tables.buses["is_unexplained"] |= is_undecided
            self._screen_around_pocket()
        for _ in range(MAX_POCKET_PASS_COUNT):
            if screening.score <= URGENT_SIGMAS:
                break
            convergence.mark_unexplained_buses(tables, screening.scores, POCKET_SCORE_RATIO * screening.score)
            self._screen_around_pocket()

    def _screen_around_pocket(self) -> None:
        self._has_pocket = True
        self._apply_conclusion(keeps_pocket=True)
        self._screen_readings()

    def restart_from_estimate(self) -> None:
        """Prepare for new topology decisions in the middle of an attempt."""
        tables = self._area.tables
        tables.point[:] = tables.estimate_point
        breakers.assign_modes(tables, False)
        islands.repair_start(tables, False)
        tables.estimate_point[:] = tables.point
        self.is_estimated = not self._area.progress.has_failed
