"""The last stage: from an area's solved tables to its labelled state, before the final checks."""

import numpy as np

from gridtwin.arrays import FloatArray, RecordArray
from gridtwin.estimation.compilation import compile_entry, compile_stage
from gridtwin.estimation.explanations.conflicts import ConflictTimer
from gridtwin.estimation.explanations.explainer import Explainer
from gridtwin.estimation.explanations.running import Urgency
from gridtwin.estimation.explanations.screening import Screening
from gridtwin.estimation.measurements.inferred_flows import record_inferred_flows
from gridtwin.estimation.network import operations, outages, physics, reports
from gridtwin.estimation.network.layout import StateTables, Structure, Tables
from gridtwin.estimation.parameters import DISTORTION_SIGMAS
from gridtwin.estimation.publication import deadbands, states
from gridtwin.estimation.publication.settings import NO_PARAMETERS, SettingLabeller
from gridtwin.estimation.publication.unproven_outages import withhold_unproven_outages
from gridtwin.estimation.solver import convergence, starts, variances
from gridtwin.estimation.stages.context import AreaContext
from gridtwin.model.frame import Frame
from gridtwin.model.state import Reason, State


@compile_entry
def _mark_all_unsettled(tables: Tables) -> None:
    for bus in tables.buses:
        bus.is_unsettled = True


@compile_stage
def _finish_solve(
    area: AreaContext,
    structure: Structure,
    tie_table: RecordArray,
    scores: FloatArray,
    has_conflict: bool,
    is_trusted: bool,
) -> None:
    """Mark the unsettled buses, and keep what the next attempt needs. `is_trusted` is the screening's."""
    tables, start, progress = area.tables, area.start, area.progress
    start.is_cold, start.is_flat = progress.has_failed and is_trusted, progress.has_failed
    start.needs_screening = progress.has_failed or progress.is_unsettled or progress.needs_retest
    start.was_unsettled, progress.needs_retest = progress.is_unsettled, False
    is_distorted = progress.is_unsettled and progress.error > DISTORTION_SIGMAS
    start.failure_count = start.failure_count + 1 if progress.has_failed or is_distorted else 0
    convergence.mark_unsettled_buses(
        tables, scores, progress.is_unsettled or has_conflict, has_conflict, area.max_residual
    )
    # Without flow readings, an error at the boundary moves every flow and voltage, and leaves no residual.
    if progress.has_failed or (progress.is_boundary_unsettled and not starts.can_solve_alone(tables)):
        _mark_all_unsettled(tables)
    if not progress.has_failed:
        reports.check_doubted_reports(tables, structure, area.inputs.as_of_us)
        record_inferred_flows(tables, tie_table, area.inputs.as_of_us)


@compile_stage
def _label_values(
    area: AreaContext, structure: Structure, tie_table: RecordArray, rejected_count: int, state: StateTables
) -> None:
    inputs = area.inputs
    states.update_lag_variances(area.states, rejected_count, inputs.min_gateway_age_us, inputs.as_of_us, inputs.is_live)
    if area.has_deadbands:
        deadbands.cover_shared_lag(area.tables, structure, area.quantity_map, area.deadbands, area.external_deadband)
    variances.finish_attempt(area.variances, structure)
    states.label_values(area.states, tie_table, state)


@compile_stage
def _withhold_values(
    area: AreaContext, tie_table: RecordArray, has_discounts: bool, is_grid_silent: bool, state: StateTables
) -> None:
    tables, (buses, energized, branches, _) = area.tables, state
    states.withhold_imprecise_values(area.states, tie_table, has_discounts, state)
    if area.inputs.is_live:
        states.withhold_silent_values(area.states, tie_table, area.inputs.gateway_age_us, is_grid_silent, state)
    operations.withhold_unconfirmed_restorations(area.operations, buses, energized)
    withhold_unproven_outages(tables, buses, energized, branches)
    outages.label_reported_outages(tables, buses, energized)
    if area.progress.is_unsettled and area.progress.error > DISTORTION_SIGMAS:
        physics.copy_point(tables.point, tables.estimate_point)


class Labeller:
    def __init__(
        self, area: AreaContext, explainer: Explainer, screening: Screening, settings: SettingLabeller
    ) -> None:
        self._area, self._explainer, self._screening, self._settings = area, explainer, screening, settings
        self._conflicts = ConflictTimer(len(area.tables.rows))
        self.has_corrected_tie = False

    def label_estimate(
        self, frame: Frame, structure: Structure, tie_table: RecordArray, is_grid_silent: bool, tables: StateTables
    ) -> State:
        """Fill `tables`, which are zeros, and return the state that has them."""
        area, explainer, builder = self._area, self._explainer, self._area.states
        progress, as_of_us, is_live = area.progress, area.inputs.as_of_us, area.inputs.is_live
        self._finish_solve(structure, tie_table)
        builder.rejections = states.describe_sensors(
            builder, (frame.breakers, frame.excluded), builder.rejections, tie_table, as_of_us, tables[3]
        )
        state = State(*tables, builder.rejections, NO_PARAMETERS)
        gateway_status = builder.gateways.status if is_live else None
        if progress.has_failed:
            self._label_failure(tie_table, tables)
            return self._settings.add_settings(state, as_of_us, gateway_status)
        _label_values(area, structure, tie_table, len(builder.rejections), tables)
        if builder.loadings.has_current_ratings:
            builder.loadings.write_loadings(area.tables, tie_table, state.buses, state.branches)
        _withhold_values(
            area, tie_table, explainer.has_discounts and not explainer.has_slow_sensors, is_grid_silent, tables
        )
        if progress.residual_score == 0 and not progress.is_unsettled:
            explainer.drop_tentative_search()
        explainer.relax_extent()
        self._settings.test_taps(area.tables, structure, as_of_us, is_live)
        has_parameters = explainer.conclusion is not None or self.has_corrected_tie
        parameters = builder.list_parameters(explainer.findings) if has_parameters else NO_PARAMETERS
        return self._settings.add_settings(state, as_of_us, gateway_status, parameters)

    def _finish_solve(self, structure: Structure, tie_table: RecordArray) -> None:
        area, explainer = self._area, self._explainer
        progress, as_of_us, is_live = area.progress, area.inputs.as_of_us, area.inputs.is_live
        overdue = self._conflicts.find_overdue_rows(
            area.scores if progress.residual_score and is_live else None, as_of_us
        )
        has_conflict = progress.has_suspicious_rows or overdue is not None
        scores = area.scores if overdue is None else overdue + progress.has_suspicious_rows * area.scores
        _finish_solve(area, structure, tie_table, scores, has_conflict, self._screening.is_trusted)
        has_changed = not progress.has_failed and explainer.hidden_openings.record_injections(area.tables, as_of_us)
        if has_changed and is_live and area.rejects_bad_data:
            explainer.request_search(Urgency.DEFERRABLE)

    def _label_failure(self, tie_table: RecordArray, tables: StateTables) -> None:
        area, (buses, energized, branches, _) = self._area, tables
        buses["value"] = buses["sigma"] = branches["value"] = branches["sigma"] = np.nan
        buses["reason"] = branches["reason"] = energized["reason"] = Reason.NOT_CONVERGED
        if area.inputs.is_live:
            states.withhold_silent_values(area.states, tie_table, area.inputs.gateway_age_us, False, tables)
