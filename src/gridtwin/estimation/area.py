"""One area's part of an attempt, from its frame to its labelled state."""

import numpy as np

from gridtwin.arrays import ByteArray, FloatArray, RecordArray
from gridtwin.estimation.boundary.blocks import Boundary, BoundaryBlock
from gridtwin.estimation.explanations import bad_data, quarantine, suspects
from gridtwin.estimation.explanations.screening import (
    GROSS_ERROR_SIGMAS,
    MAX_TRUSTED_SIGMAS,
    MIN_SCORE_RATIO,
    Budget,
    Screening,
)
from gridtwin.estimation.measurements import readings, steps
from gridtwin.estimation.measurements.expiry import GatewayExpiry
from gridtwin.estimation.measurements.frames import normalize_frame
from gridtwin.estimation.measurements.settings import ReportedSettings
from gridtwin.estimation.network import breakers, islands, layout, physics, ties
from gridtwin.estimation.network.layout import Structure
from gridtwin.estimation.network.tables import TableBuilder, set_branch_parameters
from gridtwin.estimation.publication import relaxation
from gridtwin.estimation.publication.settings import SettingLabeller
from gridtwin.estimation.publication.states import StateBuilder
from gridtwin.estimation.rounds import Change, Round
from gridtwin.estimation.solver import convergence, critical, sparse, starts
from gridtwin.estimation.solver.structure_cache import StructureCache
from gridtwin.estimation.solver.variances import Variances
from gridtwin.model.frame import NO_AGE_US, Frame
from gridtwin.model.state import State, create_unknown_state
from gridtwin.model.system import System

TOLERANCE_SIGMAS = 0.2
"""The largest linearization error of a converged step, except in a warm live attempt."""
URGENT_SIGMAS = 12.0
"""A smaller normalized residual does not delay a live version: its reading is rejected from the next one on."""
MAX_DEFERRAL_US = 250_000
"""At a longer interval between attempts, a problem is not left to the next one."""
PROOF_LIFETIME_US = 400_000
"""A breaker that screening has proved closed is not retested for up to this long, unless a reading surprises."""
UNSETTLED_ROUND_COUNT = 4
"""In this many last rounds, an area no longer waits for the others to converge."""
MAX_FAILURE_COUNT = 3
MIN_TROUBLED_ROW_COUNT = 4
WITHDRAWAL_SIGMAS = 1000.0
DISTORTION_SIGMAS = 20.0
EXACT_TOLERANCE_SIGMAS = 0.03
"""The largest converged step after a flat start."""


class Area:
    def __init__(
        self, system: System, boundary: Boundary, builder: TableBuilder, area: int, rejects_bad_data: bool
    ) -> None:
        partition = system.partition
        self.index = area
        self._builder = builder
        self._max_residual = MAX_TRUSTED_SIGMAS if rejects_bad_data else np.inf
        self._rejects_bad_data = rejects_bad_data
        self.tables, self._quantity_map, self._boundary_buses = builder.create_tables(area)
        self.block = BoundaryBlock(boundary.get_variables(area))
        self.components = np.zeros(0, layout.COMPONENT_DTYPE)
        self.switching_age_us = NO_AGE_US
        self._component_buffer = np.zeros(self.tables.own_count, layout.COMPONENT_DTYPE)
        self._gateway_count = int(partition.gateway_start[area + 1] - partition.gateway_start[area])
        breaker_count = int(partition.breaker_start[area + 1] - partition.breaker_start[area])
        self._settings = ReportedSettings(system, area)
        self._setting_labeller = SettingLabeller(system, area, self._settings)
        self._first_bus, self._first_branch = int(partition.bus_start[area]), int(partition.branch_start[area])
        self._frame_counts = len(self._quantity_map) + len(self._settings.rows), breaker_count, self._gateway_count
        self._offsets = np.zeros((len(self._boundary_buses), 2))
        self._structures = StructureCache(self.tables, self._boundary_buses)
        self._expiry = GatewayExpiry(self.tables, self._gateway_count)
        self._screening = Screening(self.tables, lambda: self._structures.get_structure(True), self._expiry)
        self._row_marks = np.zeros(len(self.tables.rows), np.bool_)
        self._initial_tables: list[tuple[ByteArray, ByteArray]] = []
        gateways = slice(partition.gateway_start[area], partition.gateway_start[area + 1] + 1)
        self._gateway_sensor_start = np.array(system.gateway_sensor_start[gateways], np.int32)
        self._states = StateBuilder(system, builder, area, self.tables, self._quantity_map)
        self._clear_history()
        self._frame: Frame
        self._structure: Structure

    def _clear_history(self) -> None:
        self._states.clear_history()
        self._settings.reset()
        self._is_cold = self._is_flat = self._needs_screening = True
        self._known_switching_age_us = NO_AGE_US
        self._previous_error, self._step_fraction, self._failure_count = np.inf, 1.0, 0
        self._has_frame = self._has_failed = self._has_contradicted = False
        self._is_unsettled = self._has_suspicious_rows = self._needs_retest = False
        self._was_unsettled = self._is_relaxation_pending = self._is_next_attempt_near = False
        self._loaded_at_us = 0
        self._expiry.load_ages(np.zeros(self._gateway_count, np.int32), False)
        self._relaxation = relaxation.Relaxation(self.tables, self._gateway_count)
        self._variances = Variances(self.tables, self.block, self.index)

    def reset(self) -> None:
        """Forget every estimate and verdict."""
        if not self._initial_tables:
            initial = self._builder.create_tables(self.index)[0]
            pairs = zip(self.tables, initial, strict=True)
            self._initial_tables = [
                (a.view(np.uint8), b.view(np.uint8))
                for a, b in pairs
                if isinstance(a, np.ndarray) and isinstance(b, np.ndarray)
            ]
        for array, content in self._initial_tables:
            array[:] = content
        self._clear_history()

    @property
    def is_cold(self) -> bool:
        return self._is_cold and self._has_frame

    def adopt_state(self, state: State) -> None:
        tables = self.tables
        voltage = state.buses["value"][:, [1, 0]] * [np.pi / 180, 1]
        is_known = np.isfinite(voltage).all(axis=1) & (voltage[:, 1] > readings.MIN_VOLTAGE_PU)
        tables.estimate_point[: tables.own_count][is_known] = voltage[is_known]
        self._is_flat = self._is_cold = self._is_cold and bool(is_known.mean() < 0.5)
        self._needs_screening = True
        self._states.adopt_state(state)
        self._settings.adopt_reports(state.settings)

    def load_frame(
        self,
        frame: Frame | None,
        as_of_us: int,
        neighbour_switching_age_us: int,
        tie_table: RecordArray,
        budget: Budget,
        is_live: bool,
    ) -> None:
        """Start an attempt: screen the readings if anything changed, and describe the area to its neighbours."""
        tables = self.tables
        self._has_frame, self._has_failed, self._has_contradicted = frame is not None, False, False
        self._frame = frame = self._load_settings(normalize_frame(frame, self.index, self._frame_counts))
        tables.point[:] = tables.estimate_point
        if self._failure_count >= MAX_FAILURE_COUNT:
            self._forget_verdicts()
        is_distrusted = quarantine.find_distrusted_gateways(tables, frame.breakers, self._gateway_count)
        is_needed, self.switching_age_us = readings.load_reports(
            tables, frame.breakers, frame.gateway_age_us, is_distrusted
        )
        elapsed_us = -1 if self._is_cold else min(max(as_of_us - self._loaded_at_us, 0), NO_AGE_US)
        self._is_next_attempt_near = is_live and 0 <= elapsed_us < MAX_DEFERRAL_US
        self._variances.start_attempt(as_of_us, self._loaded_at_us)
        # The areas repeat their breaker tests in different attempts.
        phase_us = self.index * PROOF_LIFETIME_US * 5 // 13
        keeps_proofs = (as_of_us + phase_us) // PROOF_LIFETIME_US == (
            self._loaded_at_us + phase_us
        ) // PROOF_LIFETIME_US
        self._loaded_at_us = as_of_us
        self._known_switching_age_us = min(self.switching_age_us, neighbour_switching_age_us)
        times_us = as_of_us, self._known_switching_age_us, elapsed_us
        is_needed |= readings.load_quantities(
            tables, self._quantity_map, frame.quantities, frame.gateway_age_us, times_us
        )
        self._expiry.load_ages(frame.gateway_age_us, is_live)
        is_needed |= quarantine.extend_quarantines(tables, frame.excluded, self._gateway_sensor_start)
        steps.discount_hidden_steps(tables, tie_table, max(elapsed_us, 0))
        is_needed |= self._relaxation.restore_branches(as_of_us, tie_table, is_live)
        if is_live:
            self._relaxation.relax_returning_gateways(as_of_us, frame.gateway_age_us)
        is_needed |= readings.classify_buses(tables)
        suspects.expire_suspicions(tables, elapsed_us)
        is_needed |= breakers.start_tests(tables, False, keeps_proofs and is_live)
        is_needed |= breakers.assign_modes(tables, True)
        is_estimated = False
        if self._is_flat and not starts.can_solve_alone(tables):
            islands.repair_start(tables, True)
            starts.spread_phase_shifts(tables)
            tables.estimate_point[:] = tables.point
            breakers.settle_tests(tables, True)
            self._is_flat = False
        elif is_needed or self._needs_screening:
            is_estimated = self._screening.run(self._is_flat, self._rejects_bad_data, budget)
            self._has_failed = self._is_flat = not self._screening.is_trusted
            is_estimated &= not self._has_failed
            suspects.mark_idle_branches(tables, not self._is_cold and not self._has_failed)
        # Screening is repeated unless the attempt completes.
        self._needs_screening = True
        self._describe_components(True)
        ties.describe_tie_ends(tables, is_estimated, False, tie_table)

    def _load_settings(self, frame: Frame) -> Frame:
        """Apply the reported taps and shunt steps, and return the rest of `frame`."""
        frame, changed = self._settings.load_frame(frame)
        if changed is not None:
            set_branch_parameters(self.tables, changed.branch_index - self._first_branch, changed.branches)
            self.tables.buses["shunt"][changed.bus_index - self._first_bus] = changed.shunt_admittance_pu.conj()
            self._needs_screening = True
        return frame

    def _forget_verdicts(self) -> None:
        """Start flat and trust everything again: wrong verdicts and a wrong estimate can sustain each other."""
        self.tables.rows["verdict"] = layout.ACCEPTED
        self.tables.misfit[0] = 1.0
        for flag in ("is_suspect", "is_contradicted", "probation_count", "ambiguous_count"):
            self.tables.branches[flag] = 0
        self._failure_count, self._is_flat, self._needs_screening = 0, True, True

    def notice_switching(self, age_us: int, is_live: bool) -> None:
        """Take into account a switching event nearby, of which the area did not know when it loaded its frame."""
        if age_us < self._known_switching_age_us or not is_live:
            bad_data.discount_earlier_rows(self.tables, min(age_us, self.switching_age_us), not is_live)

    def free_idle_branches(self) -> None:
        if not self._has_failed:
            self._has_contradicted |= suspects.free_idle_branches(self.tables)

    def _describe_components(self, is_isolated: bool) -> None:
        breakers.assign_modes(self.tables, is_isolated)
        self.components = self._component_buffer[: islands.summarize_components(self.tables, self._component_buffer)]

    def restart_from_estimate(self, tie_table: RecordArray) -> None:
        """Prepare for new topology decisions in the middle of an attempt."""
        self.tables.point[:] = self.tables.estimate_point
        breakers.assign_modes(self.tables, False)
        islands.repair_start(self.tables, False)
        self.tables.estimate_point[:] = self.tables.point
        self._describe_components(False)
        ties.describe_tie_ends(self.tables, not self._has_failed, False, tie_table)

    def apply_topology(
        self, island_table: RecordArray, tie_table: RecordArray, slot_accepted: RecordArray, base: FloatArray
    ) -> None:
        tables = self.tables
        ties.apply_islands(tables, island_table, self.components, tie_table, slot_accepted)
        self._relaxation.restore_ties(tie_table)
        steps.discount_hidden_steps(tables, tie_table, -1)
        breakers.assign_modes(tables, False)
        self._structure = self._structures.get_structure(False)
        ties.place_ghosts(tables, self._boundary_buses, self.block.variables, base)

    def condense_model(self, base: FloatArray, is_exact: bool, is_live: bool) -> None:
        """Linearize at the point, and write the block's information."""
        tables, structure = self.tables, self._structure
        ties.compute_offsets(tables.point, self._boundary_buses, self.block.variables, base, self._offsets)
        readings.set_weights(tables, structure, False, is_exact)
        physics.evaluate_rows(tables, structure, True)
        if self._has_failed:
            tables.rows["weight"] = 0.0
        self._variances.request_update(structure, self._screening.has_analyzed, is_exact, is_live)
        self._screening.has_analyzed = False
        sparse.assemble_gain(tables, structure)
        self._variances.add_critical_errors(structure)
        scale = sparse.factorize_gain(tables, structure, 0.0)
        if not sparse.export_boundary(structure, self._offsets, scale, self.block.information):
            self.block.information[:] = 0.0
            self._has_failed = True

    def review_solution(self, current: Round, tie_table: RecordArray) -> Change:
        """Complete the solve from the block's result, test it, and return what the next round must redo."""
        tables, structure = self.tables, self._structure
        if self._has_failed:
            return Change.NONE
        sparse.import_boundary(structure, self._offsets, self.block.result, self.block.has_new_covariance)
        sparse.substitute_backward(structure)
        are_variances_new = self._variances.update_rows(structure)
        sparse.project_solution(tables, structure)
        was_weak = self._relaxation.was_weak
        # The last step is never shortened: all areas must publish the same boundary voltages.
        fraction = physics.take_step(tables, structure, current.remaining_count > 0)
        physics.evaluate_rows(tables, structure, False)
        error, step, residual = convergence.measure_step(tables)
        # Far from the solution, the losses' share of the information says nothing about the solution's.
        is_near = not self._is_cold or (error < DISTORTION_SIGMAS and current.is_settled)
        is_near |= current.index >= starts.MAX_APPROACH_ROUND_COUNT
        self._is_relaxation_pending = self._relaxation.relax_branches(
            tie_table, structure, are_variances_new and is_near
        )
        # Another round delays the whole grid, so a warm live attempt leaves local problems to the next attempt.
        may_defer = self._is_next_attempt_near and fraction == 1 and error < DISTORTION_SIGMAS
        if self._is_relaxation_pending and current.remaining_count > 0 and not (may_defer and was_weak):
            breakers.assign_modes(tables, False)
            self._structure, self._is_relaxation_pending = self._structures.get_structure(False), False
            tables.estimate_point[:] = tables.point  # The step is arbitrary along the weak directions.
            return Change.LINEARIZATION
        if error == np.inf:
            self._has_failed = True
            return Change.MODEL
        if self._is_relaxation_pending:
            relaxation.exclude_weak_rows(tables)
        breakers.retest_free_branches(tables, structure)
        score = bad_data.find_suspicious_rows(tables, self._row_marks) if self._rejects_bad_data else 0.0
        if score == 0 and residual > self._max_residual:
            error = max(error, residual)  # No single reading is to blame, so this is a false solution.
        is_converged = fraction == 1 and error < (convergence.SETTLED_SIGMAS if may_defer else TOLERANCE_SIGMAS)
        if 0 < score < URGENT_SIGMAS and current.is_live:
            if is_converged:
                bad_data.defer_rejection(tables, self._row_marks)
            score = 0.0
        self._is_unsettled = score > 0 or not is_converged
        self._has_suspicious_rows = score > 0
        self.block.needs_covariance |= self._is_unsettled
        is_new_problem = self._relaxation.has_new_relaxation or not self._was_unsettled
        if self._is_unsettled and may_defer and is_new_problem and max(score, error) < GROSS_ERROR_SIGMAS:
            change = Change.NONE
        elif self._is_unsettled:
            change = self._request_correction(current, max(error, (fraction < 1) * 10 * DISTORTION_SIGMAS), score)
        else:
            change = self._request_refinement(current, step)
            if change == Change.NONE and self._variances.has_new_critical and not current.is_live:
                change = Change.MODEL
        # Half a step ends between two points that full steps alternate between.
        is_stalled = current.index > 1 and not is_converged and error > 0.5 * self._previous_error
        self._previous_error = error
        self._step_fraction = 0.5 if is_stalled else 1.0
        return change if current.remaining_count > 0 else Change.NONE

    def move_point(self) -> None:
        """Linearize the next round at the estimate."""
        point = self.tables.point
        point += self._step_fraction * (self.tables.estimate_point - point)

    def _request_correction(self, current: Round, error: float, score: float) -> Change:
        """Act on a linearization `error` or a normalized residual `score` that is too large."""
        tables = self.tables
        if current.remaining_count == 0:
            return Change.NONE
        is_troubled = np.count_nonzero(tables.rows["verdict"]) >= MIN_TROUBLED_ROW_COUNT
        if current.is_live and error > WITHDRAWAL_SIGMAS and (is_troubled or current.remaining_count == 1):
            convergence.drop_diverging_rows(tables, DISTORTION_SIGMAS)
            self._has_failed, self._screening.is_trusted = True, False
            return Change.WITHDRAWAL
        if error < 0.2 * score and (current.is_settled or current.remaining_count < UNSETTLED_ROUND_COUNT):
            if self._expiry.expire_contradicted_gateways(self._structure):
                breakers.start_tests(tables, False, False)
                return Change.TOPOLOGY
            if score > URGENT_SIGMAS and current.may_search:
                return Change.SEARCH
            is_escalated = score > GROSS_ERROR_SIGMAS and suspects.escalate_probations(tables)
            if is_escalated or (current.remaining_count > 1 and suspects.find_suspects(tables, self._row_marks, False)):
                self._has_contradicted = True
                return Change.TOPOLOGY
            return self._reject_readings()
        if current.remaining_count == 1 and is_troubled if current.is_live else current.remaining_count in (1, 3, 5):
            convergence.drop_diverging_rows(tables, DISTORTION_SIGMAS if current.is_live else TOLERANCE_SIGMAS)
        return Change.LINEARIZATION if error > DISTORTION_SIGMAS else Change.MODEL

    def _request_refinement(self, current: Round, step: float) -> Change:
        """Retest what is excluded. A live attempt leaves most consequences to the next one."""
        tables = self.tables
        is_exact = current.is_exact and current.remaining_count > UNSETTLED_ROUND_COUNT
        if suspects.release_contradictions(tables) and self._has_contradicted and current.remaining_count > 2:
            return Change.TOPOLOGY
        is_changed = bad_data.readmit_rows(tables, is_exact) | bad_data.corroborate_currents(tables, is_exact)
        self._needs_retest |= is_changed
        is_changed &= not current.is_live and current.remaining_count > 3
        return Change.MODEL if is_changed or (is_exact and step > EXACT_TOLERANCE_SIGMAS) else Change.NONE

    def _reject_readings(self) -> Change:
        angles = self.tables.rows[: 2 * self.tables.own_count : 2]
        angle_count = np.count_nonzero(angles["weight"])
        bad_data.reject_rows(self.tables, self._structure, MIN_SCORE_RATIO)
        self._needs_retest = True
        # An island whose last angle reading is rejected needs another reference.
        return Change.TOPOLOGY if angle_count and not angles["weight"].any() else Change.MODEL

    def load_fault_kernels(self, tie_table: RecordArray) -> None:
        """Call, after a clean attempt, the kernels that only faulty readings need."""
        tables, structure = self.tables, self._structure
        suspects.find_suspects(tables, self._row_marks, True)
        breakers.settle_tests(tables, True)
        bad_data.reject_rows(tables, structure, MIN_SCORE_RATIO)
        relaxation.count_evidence(tables, tie_table)
        relaxation.count_undetermined_rows(tables)
        relaxation.exclude_weak_rows(tables)
        relaxation.relax_unmeasured_branches(tables, np.zeros(self._gateway_count, np.bool_))
        critical.add_critical_errors(tables, structure, np.zeros(len(tables.rows)))
        critical.mark_dependent_rows(tables, structure, np.zeros(len(tables.rows)))
        suspects.free_idle_branches(tables)
        suspects.escalate_probations(tables)
        bad_data.discount_earlier_rows(tables, 0, False)
        bad_data.defer_rejection(tables, self._row_marks)
        convergence.drop_diverging_rows(tables, TOLERANCE_SIGMAS)

    def describe_solution(self, tie_table: RecordArray) -> None:
        if self._has_failed:
            self.tables.rows["weight"], self.tables.rows["excess"] = 0.0, np.inf
            self.tables.branches["retained"] = self.tables.branches["accepted"]
            self.tables.estimate_point[:] = np.nan_to_num(self.tables.point)
        ties.describe_tie_ends(self.tables, True, True, tie_table)

    def create_state(self, as_of_us: int, tie_table: RecordArray, is_live: bool) -> State:
        tables, frame = self.tables, self._frame
        if not self._has_frame:
            return create_unknown_state(*self._states.row_counts)
        self._is_cold, self._is_flat = self._has_failed and self._screening.is_trusted, self._has_failed
        self._needs_screening = self._has_failed or self._is_unsettled or self._needs_retest
        self._was_unsettled = self._is_unsettled
        self._needs_retest = False
        is_distorted = self._is_unsettled and self._previous_error > DISTORTION_SIGMAS
        self._failure_count = self._failure_count + 1 if self._has_failed or is_distorted else 0
        convergence.mark_unsettled_buses(
            tables, self._row_marks, self._is_unsettled, self._has_suspicious_rows, self._max_residual
        )
        if self._has_failed:
            tables.buses["is_unsettled"] = True
        breaker_states = self._states.describe_sensors(frame, tie_table, as_of_us)
        if self._has_failed:
            state = self._states.create_failed_state(frame, breaker_states, is_live)
            return self._setting_labeller.add_settings(state, as_of_us)
        self._states.update_lag_variances(as_of_us, is_live)
        if self._has_suspicious_rows:
            bad_data.defer_rejection(tables, self._row_marks)
        self._variances.finish_attempt(self._structure)
        state = self._states.create_state(frame, breaker_states, tie_table, is_live)
        if is_distorted:
            tables.estimate_point[:] = tables.point
        return self._setting_labeller.add_settings(state, as_of_us)
