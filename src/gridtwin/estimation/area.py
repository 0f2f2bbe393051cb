"""One area's part of an attempt, from its frame to its labelled state."""

from functools import cached_property

import numpy as np

from gridtwin.arrays import FloatArray, IndexArray, RecordArray
from gridtwin.estimation.boundary.blocks import Boundary, BoundaryBlock
from gridtwin.estimation.boundary.influence import measure_influence
from gridtwin.estimation.checkpoints import (
    AreaHistory,
    CheckpointCodec,
    CheckpointKeys,
    Section,
    encode_section,
    read_section,
)
from gridtwin.estimation.explanations import residuals
from gridtwin.estimation.explanations.conflicts import ConflictTimer
from gridtwin.estimation.explanations.evidence import Evidence
from gridtwin.estimation.explanations.explainer import Budget, Explainer, Urgency
from gridtwin.estimation.explanations.region import RegionBuilder
from gridtwin.estimation.explanations.screening import Screening
from gridtwin.estimation.measurements import facts, readings, steps
from gridtwin.estimation.measurements.backups import BackupGateways
from gridtwin.estimation.measurements.bursts import BurstFilter
from gridtwin.estimation.measurements.expiry import discount_expired_gateways, expire_silent_gateways
from gridtwin.estimation.measurements.failures import FailureDetector
from gridtwin.estimation.measurements.frames import normalize_frame
from gridtwin.estimation.measurements.inferred_flows import record_inferred_flows
from gridtwin.estimation.measurements.setting_changes import SettingChanges
from gridtwin.estimation.measurements.settings import ReportedSettings
from gridtwin.estimation.network import (
    breakers,
    cuts,
    islands,
    layout,
    outages,
    physics,
    reports,
    ties,
)
from gridtwin.estimation.network.layout import Structure
from gridtwin.estimation.network.operations import OperationHistory
from gridtwin.estimation.network.snapshot import TableSnapshot
from gridtwin.estimation.network.tables import TableBuilder, set_branch_parameters
from gridtwin.estimation.parameters import (
    DIFFERENCE_TOLERANCE,
    DISTORTION_SIGMAS,
    EVENT_SPREAD_US,
    EXACT_TOLERANCE_SIGMAS,
    GROSS_ERROR_SIGMAS,
    LATE_GATEWAY_AGE_US,
    MAX_APPROACH_ROUND_COUNT,
    MAX_DEFERRAL_US,
    MAX_FAILURE_COUNT,
    MAX_HELD_SHIFT_SIGMAS,
    MAX_HELD_VARIANCE_RATIO,
    MAX_LOCAL_ROUND_COUNT,
    MAX_POCKET_PASS_COUNT,
    MAX_TRUSTED_SIGMAS,
    MIN_TROUBLED_ROW_COUNT,
    MISFIT_SIGMAS,
    POCKET_SCORE_RATIO,
    SETTLED_SIGMAS,
    STALLED_ERROR_RATIO,
    TESTABLE_ERROR_RATIO,
    TOLERANCE_SIGMAS,
    UNSETTLED_ROUND_COUNT,
    URGENT_SIGMAS,
    WITHDRAWAL_SIGMAS,
)
from gridtwin.estimation.publication import deadbands, relaxation
from gridtwin.estimation.publication.final_checks import FinalChecks
from gridtwin.estimation.publication.settings import SettingLabeller
from gridtwin.estimation.publication.states import StateBuilder
from gridtwin.estimation.publication.unproven_outages import withhold_unproven_outages
from gridtwin.estimation.rounds import Change, Round
from gridtwin.estimation.solver import convergence, critical, products, roots, sparse, starts
from gridtwin.estimation.solver.structure_cache import RETAINED_STRUCTURE_COUNT, StructureCache
from gridtwin.estimation.solver.variances import Variances
from gridtwin.model.frame import NO_AGE_US, Frame
from gridtwin.model.gateways import MAX_LATENESS_US
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.model.state import Label, State, create_unknown_state
from gridtwin.model.system import System


class Area:
    def __init__(
        self,
        system: System,
        boundary: Boundary,
        builder: TableBuilder,
        regions: RegionBuilder,
        area: int,
        rejects_bad_data: bool,
    ) -> None:
        partition = system.partition
        self.index = area
        self._system, self._builder, self._base_mva = system, builder, system.grid.base_mva
        self._max_residual = MAX_TRUSTED_SIGMAS if rejects_bad_data else np.inf
        self._rejects_bad_data = rejects_bad_data
        self.tables, self._quantity_map, self._boundary_buses = builder.create_tables(area)
        self.block = BoundaryBlock(boundary.get_variables(area))
        self.components = np.zeros(0, layout.COMPONENT_DTYPE)
        self.residual_score = 0.0
        """The largest normalized residual of the latest round, if it is large and the linearization permits a test."""
        self._component_buffer = np.zeros(self.tables.own_count, layout.COMPONENT_DTYPE)
        self._gateway_count = int(partition.gateway_start[area + 1] - partition.gateway_start[area])
        breaker_count = int(partition.breaker_start[area + 1] - partition.breaker_start[area])
        self._settings = ReportedSettings(system, area)
        self._setting_labeller = SettingLabeller(system, area, self._settings, self.tables.buses)
        self._first_bus, self._first_branch = int(partition.bus_start[area]), int(partition.branch_start[area])
        self._frame_counts = len(self._quantity_map) + len(self._settings.rows), breaker_count, self._gateway_count
        self._offsets = np.zeros((len(self._boundary_buses), 2))
        self._structures = StructureCache(self.tables, self._boundary_buses)
        self._screening = Screening(self.tables, lambda: self._structures.get_structure(True))
        self.explainer = Explainer(self.tables, regions, area, int(partition.gateway_start[area]))
        self._scores = np.zeros(len(self.tables.rows), np.float32)
        self._tie_slots = self.tables.ends["tie_slot"][self.tables.tie_ends]
        self._far_areas = boundary.slot_area[boundary.far_slot[self._tie_slots]]
        self._initial_tables: TableSnapshot | None = None
        gateways = slice(partition.gateway_start[area], partition.gateway_start[area + 1] + 1)
        self._gateway_sensor_start = np.array(system.gateway_sensor_start[gateways], np.int32)
        self._states = StateBuilder(system, builder, area, self.tables, self._quantity_map)
        self.final_checks = FinalChecks(system, area, self.tables, builder.max_reading_age_us)
        self._backups = BackupGateways(system, area, self.tables, self._quantity_map)
        self._deadbands = deadbands.compute_deadbands(system, *builder.get_analog_sensors(area), self._quantity_map)
        self._external_deadband = deadbands.compute_external_deadband(system, np.unique(self._far_areas).tolist())
        self._has_deadbands = bool(self._deadbands.any()) or self._external_deadband > 0
        self._clear_history()
        self._whole_frame: Frame
        self._frame: Frame
        """Without the quantities of the settings."""
        self._structure: Structure

    def _clear_history(self) -> None:
        self._states.clear_history()
        self.final_checks.clear_history()
        self._settings.reset()
        self._backups.reset()
        self._is_pristine = True
        self._adopted: tuple[State | None, int] | None = None
        """The state and the as-of time of a checkpoint that no frame has followed yet."""
        max_age_us = self._builder.max_reading_age_us
        self._operations = OperationHistory(self.tables, self._quantity_map, self._frame_counts[1], max_age_us)
        self._setting_changes = SettingChanges(self._system, self.index, self.tables, self._settings, max_age_us)
        self._is_cold = self._is_flat = self._needs_screening = True
        self.explainer.clear()
        self._is_late = np.ones(self._gateway_count, np.bool_)
        self._has_missed_change = np.zeros(self._gateway_count, np.bool_)
        self._failures = FailureDetector(self.tables, self._quantity_map, self._gateway_sensor_start)
        self._is_live = False
        self._previous_error, self._step_fraction, self._failure_count = np.inf, 1.0, 0
        self._steps_since_raise = np.inf
        """The Gauss-Newton steps since `roots.raise_low_voltages`."""
        self._has_frame = self._has_failed = self._is_estimated = self._has_pocket = self._is_top_row_global = False
        self._is_unsettled = self._has_suspicious_rows = self._needs_retest = self._is_weakness_untested = False
        self._was_unsettled = self._is_relaxation_pending = self._is_next_attempt_near = False
        self._is_boundary_unsettled = False
        """Whether the latest step was distorting, or was inexact after a distorting one in any area."""
        self._conflicts = ConflictTimer(len(self.tables.rows))
        self._loaded_at_us = self._elapsed_us = 0
        self._bursts = BurstFilter(self.tables, self._quantity_map, self._gateway_count)
        self._relaxation = relaxation.Relaxation(self.tables, self._gateway_count)
        self._variances = Variances(self.tables, self.block, self.index)

    @cached_property
    def _checkpoints(self) -> CheckpointCodec:
        return CheckpointCodec(self._system, self.index, self.tables, self._quantity_map)

    @property
    def _history(self) -> AreaHistory:
        return AreaHistory(self._operations, self._setting_changes, self._failures, self.explainer.hidden_openings)

    def prepare_structures(self) -> None:
        self._structures.prepare_structures()

    def reset(self) -> None:
        """Forget every estimate and verdict."""
        if self._initial_tables is None:
            self._initial_tables = TableSnapshot(self.tables, self._builder.create_tables(self.index)[0])
        self._initial_tables.restore_tables()
        self._structures.evict_structures(RETAINED_STRUCTURE_COUNT)
        self._clear_history()

    @property
    def is_cold(self) -> bool:
        return self._is_cold and self._has_frame

    @property
    def has_frame(self) -> bool:
        return self._has_frame

    @property
    def is_silent(self) -> bool:
        """Whether the frame shows that no gateway has reported recently."""
        return self._has_frame and bool(self._frame.gateway_age_us.min(initial=NO_AGE_US) > MAX_LATENESS_US)

    def load_start(self, state: State) -> None:
        """Take only the first linearization point from `state`."""
        tables = self.tables
        voltage = state.buses["value"][:, [1, 0]] * [np.pi / 180, 1]
        is_known = np.isfinite(voltage).all(axis=1) & (voltage[:, 1] > readings.MIN_VOLTAGE_PU)
        tables.estimate_point[: tables.own_count][is_known] = voltage[is_known]
        # Without their flows, the differences between the angles would be taken for a resynchronization and removed.
        flows = state.branches["value"][:, :4].reshape(-1, 2) / self._base_mva
        np.copyto(tables.estimate_point[len(tables.buses) :][: len(flows)], flows, where=np.isfinite(flows))
        is_decided = state.energized["label"] != Label.UNKNOWN
        energization = np.where(state.energized["value"], layout.LIVE, layout.DEAD)
        tables.buses["energization"][: tables.own_count] = energization * is_decided
        self._is_flat, self._needs_screening = self._is_cold and bool(is_known.mean() < 0.5), True

    def adopt_state(self, state: State | None, checkpoint: bytes) -> None:
        if not self._is_pristine:
            self.reset()
        self._is_pristine = False
        self.load_checkpoint(checkpoint)
        self._states.adopt_flush_intervals(read_section(checkpoint, Section.FLUSH_INTERVALS))
        self.final_checks.adopt_values(state, checkpoint, 0 if self._adopted is None else self._adopted[1])
        if state is not None:
            self.load_start(state)
            self._is_cold = self._is_flat
            self._states.adopt_state(state)
            if self._adopted is not None:
                self._adopted = state, self._adopted[1]
                self.explainer.hidden_openings.load_injections(state.buses[:, 2], self._base_mva, self._adopted[1])
            self._reject_rows(self._states.find_rejected_rows())

    def create_checkpoint(self) -> bytes:
        return (
            self._checkpoints.encode_checkpoint(self._history, self._loaded_at_us)
            + self.final_checks.encode_sections()
            + encode_section(Section.FLUSH_INTERVALS, self._states.encode_flush_intervals())
        )

    def load_checkpoint(self, checkpoint: bytes, keys: CheckpointKeys | None = None) -> None:
        """`checkpoint` may be empty. `keys` are for an area of an excerpt."""
        if checkpoint:
            self._adopted = None, self._checkpoints.load_checkpoint(self._history, checkpoint, keys)
            self.final_checks.load_status_doubts(checkpoint, keys and keys.breakers)
            self._reject_rows(np.flatnonzero(self.tables.facts["is_transformed"]).astype(np.int32))
            suspected_buses = self.explainer.hidden_openings.list_suspected_buses(self._adopted[1])
            if self.tables.branches["plausible"].any() or len(suspected_buses):
                self.explainer.request_handover()

    def _reject_rows(self, rows: IndexArray) -> None:
        """The conclusion of the next search replaces these doubts."""
        if self._rejects_bad_data and len(rows):
            self.tables.doubts["added_variance"][rows], self.tables.doubts["is_rejected"][rows] = np.inf, True
            self.explainer.request_handover()

    def load_frame(self, frame: Frame | None, as_of_us: int, tie_table: RecordArray, is_live: bool) -> None:
        """Start an attempt: apply the conclusion, and screen the readings if anything changed."""
        tables = self.tables
        self._has_frame, self._has_failed, self._is_estimated = frame is not None, False, False
        self._is_live, self._is_pristine = is_live, False
        self._whole_frame = whole_frame = normalize_frame(frame, self.index, self._frame_counts)
        self._backups.select_gateways(whole_frame.gateway_age_us)
        self._frame = self._load_settings(whole_frame)
        if self._has_frame:
            self._states.record_gateways(self._frame, as_of_us)
        if self._adopted is not None and self._has_frame:
            self._checkpoints.continue_facts(*self._adopted, self._frame.quantities, as_of_us)
            self._adopted = None
        has_new_change = self._setting_changes.record_changes(whole_frame.quantities, as_of_us)
        self._operations.record_generator_starts(self._setting_changes.list_generator_changes(is_start=True))
        frame = self._operations.filter_frame(self._frame, as_of_us, tie_table)
        has_new_change |= self._operations.has_new_operation
        self._operations.has_new_operation = False
        tables.point[:] = tables.estimate_point
        self.residual_score = 0.0
        if self._failure_count >= MAX_FAILURE_COUNT:
            self._failure_count, self._is_flat, self._needs_screening = 0, True, True
        is_needed, switching_age_us = readings.load_reports(tables, frame.breakers, frame.gateway_age_us)
        elapsed_us = -1 if self._is_cold else min(max(as_of_us - self._loaded_at_us, 0), NO_AGE_US)
        self._is_next_attempt_near = is_live and 0 <= elapsed_us < MAX_DEFERRAL_US
        self._variances.start_attempt(as_of_us, self._loaded_at_us)
        self._loaded_at_us, self._elapsed_us = as_of_us, max(elapsed_us, 0)
        frame, has_revoked_step = self._bursts.filter_frame(frame, as_of_us)
        step_age_us, has_returned, is_unpredicted = facts.record_facts(
            tables, self._quantity_map, frame.quantities, frame.gateway_age_us, as_of_us
        )
        has_returned |= has_revoked_step and self.explainer.conclusion is not None
        times_us = as_of_us, min(switching_age_us, step_age_us), elapsed_us
        is_surprising = readings.load_quantities(
            tables, self._quantity_map, frame.quantities, frame.gateway_age_us, times_us
        )
        if is_live:
            expire_silent_gateways(tables, frame.gateway_age_us)
        self._operations.restore_change_ages(as_of_us)
        reports.void_doubted_reports(tables, frame.breakers, as_of_us, self._is_cold)
        cuts.void_possible_cuts(tables, tie_table, self._is_cold)
        steps.discount_hidden_steps(tables, tie_table, max(elapsed_us, 0))
        discount_expired_gateways(tables, frame.gateway_age_us)
        was_unresolved = self.explainer.is_unresolved
        is_concluded = self.explainer.start_attempt(as_of_us)
        if is_concluded and was_unresolved and not self.explainer.is_unresolved:
            self.explainer.load_start()
            self._is_flat = False
        has_returned |= self._has_frame and self._failures.update_failures(frame.excluded, as_of_us)
        is_needed |= is_surprising
        is_changed = is_unpredicted or has_new_change
        is_missed = self._detect_missed_change(frame.gateway_age_us, times_us[1], is_changed)
        if (is_missed or (is_changed and self.explainer.has_slow_sensors)) and self._rejects_bad_data:
            # Without redundancy, an old reading beside a new one leaves no residual.
            self.explainer.request_search(Urgency.DEFERRABLE)
        if self.explainer.has_open_positions:
            was_late, self._is_late = self._is_late, frame.gateway_age_us > LATE_GATEWAY_AGE_US
            has_returned |= bool((was_late & ~self._is_late).any()) and self.explainer.has_distrusted_gateways
            if is_needed:
                self.explainer.request_challenge()
        if has_returned:
            residuals.readmit_returned_readings(tables, as_of_us - self._elapsed_us)
            self.explainer.request_challenge()
        is_needed |= self._apply_conclusion()
        is_needed |= self._relaxation.restore_branches(as_of_us, tie_table, is_live)
        if is_live:
            self._relaxation.relax_returning_gateways(as_of_us, frame.gateway_age_us)
        if is_needed or is_concluded or self._needs_screening:
            self._screen_readings()
        if is_live and self._has_frame and (self.explainer.is_unresolved or self.explainer.is_overdue or is_concluded):
            self._withhold_unexplained()
        # Screening is repeated unless the attempt completes.
        self._needs_screening = True

    def _detect_missed_change(self, gateway_age_us: IndexArray, change_age_us: int, is_new: bool) -> bool:
        """Return whether a late gateway's readings precede the latest change, and no earlier attempt has said so."""
        had_missed = self._has_missed_change
        self._has_missed_change = (gateway_age_us > EVENT_SPREAD_US) & (gateway_age_us <= MAX_READING_AGE_US)
        if not self._has_missed_change.any():
            return False
        ends = self.tables.ends[self.tables.tie_ends]
        change_age_us = ends["step_age_us"][ends["step_size"] > 0].min(initial=change_age_us)
        self._has_missed_change &= gateway_age_us + EVENT_SPREAD_US > change_age_us
        return bool((self._has_missed_change & (is_new | ~had_missed)).any())

    def spread_restorations(self, frame: Frame | None, as_of_us: int, tie_table: RecordArray) -> bool:
        """Tell the neighbours of the closings in the next attempt's `frame`. Return whether any is new to them."""
        frame = normalize_frame(frame, self.index, self._frame_counts)
        reported = self._operations.record_operations(frame, as_of_us)
        self._operations.record_generator_starts(self._setting_changes.list_generator_changes(is_start=True))
        return self._operations.spread_restorations(reported, as_of_us, tie_table)

    def record_earlier_reports(self, frame: Frame, as_of_us: int) -> None:
        frame, self._is_live = normalize_frame(frame, self.index, self._frame_counts), False
        self._operations.record_operations(self._load_settings(frame), as_of_us)
        self._setting_changes.record_changes(frame.quantities, as_of_us)

    def record_earlier_frame(self, frame: Frame, as_of_us: int) -> None:
        """Note the readings of an earlier time, so that those of the next attempt show their steps and repeats."""
        frame = self._bursts.filter_frame(normalize_frame(frame, self.index, self._frame_counts), as_of_us)[0]
        facts.record_facts(self.tables, self._quantity_map, frame.quantities, frame.gateway_age_us, as_of_us)
        self._failures.update_failures(frame.excluded, as_of_us)

    @property
    def wants_evidence(self) -> bool:
        return self._has_frame and self._rejects_bad_data and self.explainer.wants_evidence

    @property
    def needs_evidence(self) -> bool:
        """Whether a live search should start on this attempt's readings, or may have to once the attempt has ended."""
        if self.explainer.is_tentative:
            return self.residual_score > 0
        return self.wants_evidence or self.residual_score >= URGENT_SIGMAS

    def collect_evidence(self) -> Evidence:
        evidence = self.explainer.collect_evidence(self._frame.gateway_age_us, self._failures.has_failed)
        injections = evidence.readings[self.tables.own_count : 2 * self.tables.own_count, 0]
        injections["capacity_change_mw"] = self._setting_changes.sum_capacity_changes()
        ends = self.tables.ends
        rows = np.flatnonzero((ends["breaker"] >= 0) & ~ends["is_override"])
        ages_us = self._frame.breakers["evidence_age_us"][ends["breaker"][rows]]
        evidence.ends["scan_age_us"] = 0
        evidence.ends["scan_age_us"][rows] = ages_us * (ages_us > self._frame.gateway_age_us[ends["gateway"][rows]])
        changes = self._setting_changes.list_changes(self._loaded_at_us, self._frame.gateway_age_us)
        return evidence._replace(setting_changes=changes)

    def _apply_conclusion(self, keeps_pocket: bool = False) -> bool:
        """Derive verdicts, energization and positions. Return whether the area's topology has changed."""
        tables, conclusion = self.tables, self.explainer.conclusion
        if self._has_pocket and not keeps_pocket:
            tables.buses["is_unexplained"] = self._has_pocket = False
        if conclusion is not None and conclusion.is_unexplained.any():
            tables.buses["is_unexplained"][: tables.own_count] |= conclusion.is_unexplained
            self._has_pocket = True
        distrusted_gateways = self.explainer.distrusted_status_gateways
        is_setting_changed = self._settings.mark_unknown_settings(
            tables, self._failures.find_unreliable_gateways(), distrusted_gateways
        )
        is_impossible = self.explainer.apply_verdicts()
        is_changed, has_exact_zero = readings.classify_buses(tables)
        is_changed |= is_setting_changed
        is_undecided = breakers.choose_positions(tables)
        is_undecided |= reports.mark_unconfirmed_openings(tables, self._is_live)
        if self._rejects_bad_data and (is_impossible or is_changed or is_undecided):
            self.explainer.request_search(Urgency.URGENT if has_exact_zero else Urgency.PROMPT)
        return breakers.assign_modes(tables, True) or is_changed or self._has_pocket

    def _screen_readings(self) -> None:
        """Fit the area by itself, and request a search if that shows a conflict."""
        tables, start = self.tables, self.tables.point.copy()
        if (self._is_flat or self._is_cold) and not starts.can_solve_alone(tables):
            breakers.assign_modes(tables, True)
            islands.repair_start(tables, self._is_flat)
            if self._is_flat:
                starts.spread_phase_shifts(tables)
            tables.estimate_point[:] = tables.point
            self._is_flat = self._is_estimated = False
            self._screening.score = 0.0
            return
        self._is_estimated = self._screening.run(self._is_flat)
        self._has_failed = self._rejects_bad_data and not self._screening.is_trusted
        if self._has_failed:
            tables.point[:] = tables.estimate_point[:] = start
        self._is_estimated &= not self._has_failed
        self._is_flat &= self._has_failed
        if self._rejects_bad_data and (self._has_failed or self._screening.score > 0):
            is_urgent = self._has_failed or self._screening.score > URGENT_SIGMAS
            self.explainer.report_conflict(Urgency.URGENT if is_urgent else Urgency.DEFERRABLE)

    def advance_search(self, budget: Budget) -> None:
        """Adopt a search's conclusion if it ends within the budget. Whatever stays unexplained becomes a pocket."""
        if not self._has_frame:
            return
        if self.explainer.advance_search(budget):
            if self._has_failed or self._screening.score > URGENT_SIGMAS:
                self.explainer.load_start()
                self._is_flat = False
            self._apply_conclusion()
            self._screen_readings()
        elif not self.explainer.is_unresolved:
            return
        self._withhold_unexplained()

    def _withhold_unexplained(self) -> None:
        """Make a pocket of the buses that an urgent search has yet to decide, and of those at large residuals."""
        tables = self.tables
        if (is_undecided := self.explainer.find_undecided_buses()).any():
            tables.buses["is_unexplained"] |= is_undecided
            self._has_pocket = True
            self._apply_conclusion(keeps_pocket=True)
            self._screen_readings()
        for _ in range(MAX_POCKET_PASS_COUNT):
            if self._screening.score <= URGENT_SIGMAS:
                break
            min_score = POCKET_SCORE_RATIO * self._screening.score
            convergence.mark_unexplained_buses(tables, self._screening.scores, min_score)
            self._has_pocket = True
            self._apply_conclusion(keeps_pocket=True)
            self._screen_readings()

    def describe_topology(self, tie_table: RecordArray) -> None:
        """Describe the area's components and ties to the other areas."""
        tables = self.tables
        breakers.assign_modes(tables, True)
        self.components = self._component_buffer[: islands.summarize_components(tables, self._component_buffer)]
        if stops := self._setting_changes.list_generator_changes(is_start=False):
            islands.exclude_stopped_sources(tables, self.components, np.array(stops), self._loaded_at_us)
        ties.describe_tie_ends(tables, self._is_estimated, False, tie_table)
        if woken_areas := self.explainer.woken_areas:
            tie_table["flags"][self._tie_slots[np.isin(self._far_areas, list(woken_areas))]] |= layout.TIE_WAKES
            self.explainer.woken_areas = frozenset()

    def _load_settings(self, frame: Frame) -> Frame:
        """Apply the reported taps and shunt steps, and return the rest of `frame`."""
        frame, changed = self._settings.load_frame(frame, self._is_live)
        if changed is not None:
            set_branch_parameters(self.tables, changed.branch_index - self._first_branch, changed.branches)
            for name in ("shunt", "nominal_shunt"):
                self.tables.buses[name][changed.bus_index - self._first_bus] = changed.shunt_admittance_pu.conj()
            self.explainer.remove_findings(
                changed.branch_index - self._first_branch, changed.bus_index - self._first_bus
            )
            self.explainer.restart_search()
            self._needs_screening = True
        return frame

    def restart_from_estimate(self) -> None:
        """Prepare for new topology decisions in the middle of an attempt."""
        self.tables.point[:] = self.tables.estimate_point
        breakers.assign_modes(self.tables, False)
        islands.repair_start(self.tables, False)
        self.tables.estimate_point[:] = self.tables.point
        self._is_estimated = not self._has_failed

    def apply_topology(
        self, island_table: RecordArray, tie_table: RecordArray, slots: ties.SlotDecisions, base: FloatArray
    ) -> None:
        tables = self.tables
        is_undecided, is_woken = ties.apply_islands(tables, island_table, self.components, tie_table, slots)
        if is_undecided:
            self.explainer.request_search(Urgency.PROMPT)
        if is_woken:
            far_slots = tables.ends["tie_slot"][tables.tie_ends ^ 1]
            self.explainer.accept_wake(tables.tie_ends[tie_table["flags"][far_slots] & layout.TIE_WAKES != 0])
        self.explainer.release_bounded_branches()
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

    def review_solution(self, current: Round, tie_table: RecordArray, base: FloatArray) -> Change:
        """Complete the solve from the block's result, test it, and return what the next round must redo.

        A round delays the whole grid. So a warm live area first iterates by itself, with the boundary's voltages held.
        """
        is_local = current.is_live and not self._is_cold and current.remaining_count > 0
        change, solved_information = self._review_step(current, tie_table, is_local), None
        for remaining_count in reversed(range(MAX_LOCAL_ROUND_COUNT * is_local)):
            is_inexact = self._is_unsettled and not self._is_exact_enough(self._previous_error)
            if self._has_failed or not (change in (Change.MODEL, Change.LINEARIZATION) or is_inexact):
                break
            solved_information = self.block.information.copy() if solved_information is None else solved_information
            self.move_point()
            self.condense_model(base, False, True)
            self._variances.hold_boundary()
            change = self._review_step(current, tie_table, remaining_count > 0)
        if solved_information is None:
            return change
        influence = measure_influence(self.block, solved_information)
        self.block.needs_covariance |= not influence.variance_ratio < 1 + DIFFERENCE_TOLERANCE
        # A residual that awaits its search moves the boundary further than any round could correct.
        is_held = influence.shift_sigmas < max(MAX_HELD_SHIFT_SIGMAS, self.residual_score)
        is_held &= influence.variance_ratio < MAX_HELD_VARIANCE_RATIO
        return Change.MODEL if change == Change.NONE and not is_held else change

    def _is_exact_enough(self, error: float) -> bool:
        """Return whether another iteration would not help with a linearization `error`, in a live attempt."""
        return error < max(SETTLED_SIGMAS, TESTABLE_ERROR_RATIO * self.residual_score)

    def _review_step(self, current: Round, tie_table: RecordArray, has_local_round: bool) -> Change:
        tables, structure = self.tables, self._structure
        self.residual_score = 0.0
        if self._has_failed:
            return Change.NONE
        sparse.import_boundary(structure, self._offsets, self.block.result, self.block.has_new_covariance)
        sparse.substitute_backward(structure)
        are_variances_new = self._variances.update_rows(structure)
        sparse.project_solution(tables, structure)
        if are_variances_new:
            self._variances.find_critical_rows()
        was_weak = self._relaxation.was_weak and not has_local_round
        # The last step is never shortened: all areas must publish the same boundary voltages.
        fraction = physics.take_step(tables, structure, current.remaining_count > 0)
        physics.evaluate_rows(tables, structure, False)
        error, step, residual = convergence.measure_step(tables)
        # Far from the solution, the losses' share of the information says nothing about the solution's.
        is_near = not self._is_cold or (error < DISTORTION_SIGMAS and current.is_settled)
        is_near |= current.index >= MAX_APPROACH_ROUND_COUNT
        self._steps_since_raise += 1
        is_near &= self._steps_since_raise > MAX_APPROACH_ROUND_COUNT or error < SETTLED_SIGMAS
        is_test_due = are_variances_new or self._is_weakness_untested
        self._is_weakness_untested = is_test_due and not is_near
        self._is_relaxation_pending = self._relaxation.relax_branches(tie_table, structure, is_test_due and is_near)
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
        score = misfit = 0.0
        if self._rejects_bad_data:
            score, self._is_top_row_global, misfit = residuals.score_rows(tables, self._scores)
        if score == 0 and residual > self._max_residual:
            error = max(error, residual)  # No single reading is to blame, so this is a false solution.
        is_converged = fraction == 1 and error < (SETTLED_SIGMAS if may_defer else TOLERANCE_SIGMAS)
        if is_converged and score == 0 and are_variances_new and self._leave_unstable_solution(current, tie_table):
            return Change.LINEARIZATION
        is_testable = is_converged or (error < TESTABLE_ERROR_RATIO * score and current.is_settled)
        has_misfit = score > 0 or misfit > MISFIT_SIGMAS
        if has_misfit and self._is_cold and not current.is_live and not starts.can_solve_alone(tables):
            # Without flow readings, residuals come from wherever the flat start has not converged yet.
            is_testable = (is_converged and current.is_settled) or current.index >= 2 * MAX_APPROACH_ROUND_COUNT
        else:
            is_testable |= current.index >= UNSETTLED_ROUND_COUNT
        if is_testable:
            self.residual_score = score
            if misfit > MISFIT_SIGMAS and is_converged:
                self.explainer.report_misfit()
        if score < URGENT_SIGMAS and current.is_live:
            score = 0.0
        self._is_unsettled = score > 0 or not is_converged
        self._has_suspicious_rows = score > 0
        self.block.needs_covariance |= self._is_unsettled
        is_new_problem = self._relaxation.has_new_relaxation or not self._was_unsettled
        if self._is_unsettled and may_defer and is_new_problem and max(score, error) < GROSS_ERROR_SIGMAS:
            change = Change.NONE
        elif has_local_round and not is_converged and (fraction < 1 or not self._is_exact_enough(error)):
            change = Change.LINEARIZATION
        elif self._is_unsettled:
            change = self._request_correction(current, max(error, (fraction < 1) * 10 * DISTORTION_SIGMAS))
        else:
            change = self._request_refinement(current, step)
            if change == Change.NONE and self._variances.has_new_critical and not current.is_live:
                change = Change.MODEL
            may_search = current.can_search and current.remaining_count > UNSETTLED_ROUND_COUNT
            if self.wants_evidence and not current.is_live and may_search:
                change = Change.SEARCH
        # Half a step ends between two points that full steps alternate between. While a flat start approaches, it
        # would leave the two ends of a tie with different linearizations.
        is_stalled = (
            is_near and current.index > 1 and not is_converged and error > STALLED_ERROR_RATIO * self._previous_error
        )
        self._previous_error = error
        self._is_boundary_unsettled = error > (DISTORTION_SIGMAS if current.is_settled else SETTLED_SIGMAS)
        self._step_fraction = 0.5 if is_stalled else 1.0
        return change if current.remaining_count > 0 else Change.NONE

    def _leave_unstable_solution(self, current: Round, tie_table: RecordArray) -> bool:
        """Restart from higher voltages or, if that has failed, relax the bus. Return whether a round must follow."""
        tables = self.tables
        if (bus := roots.find_unstable_bus(tables, self._structure)) is None:
            return False
        self.block.needs_covariance = True
        if current.remaining_count == 0:
            return False
        roots.raise_low_voltages(tables)
        if self._steps_since_raise <= 2 * MAX_APPROACH_ROUND_COUNT:
            self._relaxation.relax_bus_branches(bus, tie_table)
            breakers.assign_modes(tables, False)
            self._structure = self._structures.get_structure(False)
        self._steps_since_raise, self._previous_error, self._step_fraction, self._is_unsettled = 0, np.inf, 1.0, True
        return True

    def move_point(self) -> None:
        """Linearize the next round at the estimate."""
        point = self.tables.point
        point += self._step_fraction * (self.tables.estimate_point - point)

    def _request_correction(self, current: Round, error: float) -> Change:
        """Act on a linearization `error` or a normalized residual that is too large."""
        tables = self.tables
        if current.remaining_count == 0:
            return Change.NONE
        is_troubled = np.count_nonzero(tables.rows["verdict"]) >= MIN_TROUBLED_ROW_COUNT
        if current.is_live and error > WITHDRAWAL_SIGMAS and (is_troubled or current.remaining_count == 1):
            convergence.drop_diverging_rows(tables, DISTORTION_SIGMAS)
            self._has_failed, self._screening.is_trusted = True, False
            self.explainer.request_search(Urgency.URGENT)
            return Change.WITHDRAWAL
        if (
            self.residual_score > 0
            and current.remaining_count > 1
            and current.can_search
            and not self.explainer.is_searching
        ):
            return Change.SEARCH
        if current.is_live and self._is_exact_enough(error):
            return Change.NONE  # Only a search can remove the residual.
        if current.remaining_count == 1 and is_troubled if current.is_live else current.remaining_count in (1, 3, 5):
            convergence.drop_diverging_rows(tables, DISTORTION_SIGMAS if current.is_live else TOLERANCE_SIGMAS)
        return Change.LINEARIZATION if error > DISTORTION_SIGMAS else Change.MODEL

    def _request_refinement(self, current: Round, step: float) -> Change:
        """Retest what is excluded. A live attempt leaves most consequences to the next one."""
        tables = self.tables
        is_exact = current.is_exact and current.remaining_count > UNSETTLED_ROUND_COUNT
        is_changed = residuals.retest_outliers(tables, self._elapsed_us) and not current.is_live
        self._elapsed_us = 0
        if is_changed:
            self.explainer.apply_verdicts()
        if self._is_weakness_untested and tables.link_start > tables.current_start:
            return Change.MODEL  # A current's weight would hide a weak flow from the test that this round has skipped.
        is_corroborated, is_refuted, is_contradicted = residuals.corroborate_currents(tables, self._structure, is_exact)
        if is_contradicted:
            self.explainer.request_search(Urgency.DEFERRABLE)
        if is_refuted and current.remaining_count > 0:
            return Change.MODEL
        is_changed |= is_corroborated
        self._needs_retest |= is_changed
        is_changed &= not current.is_live and current.remaining_count > 3
        return Change.MODEL if is_changed or (is_exact and step > EXACT_TOLERANCE_SIGMAS) else Change.NONE

    def explain_residuals(self) -> None:
        """Respond to `residual_score`, which no neighbour's exceeds by much: search, or else discard outliers."""
        if self._is_top_row_global or not self.explainer.escalate(self.residual_score):
            residuals.mark_outliers(self.tables, self._structure, self._is_top_row_global)
            self._needs_retest = self._needs_screening = True
            if self._is_top_row_global:  # The sigmas must cover a wrong impedance, which a conclusion bounds.
                self.explainer.request_search(Urgency.ROUTINE)

    def load_fault_kernels(self, tie_table: RecordArray) -> None:
        """Call, after a clean attempt, the kernels that only faulty readings need."""
        tables, structure = self.tables, self._structure
        residuals.score_rows(tables, self._scores)
        residuals.mark_outliers(tables, structure, False)
        residuals.retest_outliers(tables, 0)
        residuals.readmit_returned_readings(tables, 0)
        residuals.corroborate_currents(tables, structure, False)
        relaxation.count_evidence(tables, tie_table)
        relaxation.count_undetermined_rows(tables)
        relaxation.exclude_weak_rows(tables)
        self._states.load_fault_kernels()
        self._checkpoints.select_records(self._history, 0)
        self.final_checks.encode_sections()
        self.final_checks.widen_sigmas(create_unknown_state(*self._states.row_counts), self._whole_frame, 0, True)
        deadbands.cover_shared_lag(tables, structure, self._quantity_map, self._deadbands, self._external_deadband)
        islands.exclude_stopped_sources(tables, self.components, np.zeros((0, 2), np.int64), 0)
        self._operations.load_fault_kernels(self._frame.quantities)
        relaxation.relax_unmeasured_branches(tables, np.zeros(self._gateway_count, np.bool_))
        critical.add_critical_errors(tables, structure, np.zeros(len(tables.rows)))
        critical.mark_dependent_rows(tables, structure, np.zeros(len(tables.rows)))
        products.compute_covariance_product(structure, np.zeros(len(tables.rows)))
        convergence.drop_diverging_rows(tables, TOLERANCE_SIGMAS)
        convergence.mark_unexplained_buses(tables, self._scores, 1.0)

    def describe_solution(self, tie_table: RecordArray) -> None:
        if self._has_failed:
            self.tables.rows["weight"], self.tables.rows["excess"] = 0.0, np.inf
            self.tables.estimate_point[:] = np.nan_to_num(self.tables.point)
        ties.describe_tie_ends(self.tables, True, True, tie_table)
        if self._has_frame and self._is_live:
            self._states.describe_tie_silence(self._frame, tie_table)

    def create_state(self, as_of_us: int, tie_table: RecordArray, is_live: bool, is_grid_silent: bool) -> State:
        if not self._has_frame:
            return create_unknown_state(*self._states.row_counts)
        state, frame = self._label_estimate(as_of_us, tie_table, is_live, is_grid_silent), self._whole_frame
        self.final_checks.check_labels(state, frame, tie_table, as_of_us)
        if self._rejects_bad_data:
            self.final_checks.widen_sigmas(state, frame, as_of_us, is_live)
        return state

    def _label_estimate(self, as_of_us: int, tie_table: RecordArray, is_live: bool, is_grid_silent: bool) -> State:
        tables, frame = self.tables, self._frame
        self._is_cold, self._is_flat = self._has_failed and self._screening.is_trusted, self._has_failed
        self._needs_screening = self._has_failed or self._is_unsettled or self._needs_retest
        self._was_unsettled = self._is_unsettled
        self._needs_retest = False
        is_distorted = self._is_unsettled and self._previous_error > DISTORTION_SIGMAS
        self._failure_count = self._failure_count + 1 if self._has_failed or is_distorted else 0
        overdue = self._conflicts.find_overdue_rows(
            self._scores if self.residual_score and is_live else None,
            as_of_us,
            self.explainer.find_overdue_rows() if is_live and self._rejects_bad_data else None,
        )
        has_conflict = self._has_suspicious_rows or overdue is not None
        scores = self._scores if overdue is None else overdue + self._has_suspicious_rows * self._scores
        convergence.mark_unsettled_buses(
            tables, scores, self._is_unsettled or has_conflict, has_conflict, self._max_residual
        )
        # Without flow readings, an error at the boundary moves every flow and voltage, and leaves no residual.
        if self._has_failed or (self._is_boundary_unsettled and not starts.can_solve_alone(tables)):
            tables.buses["is_unsettled"] = True
        if not self._has_failed:
            reports.check_doubted_reports(tables, self._structure, as_of_us)
            record_inferred_flows(tables, tie_table, as_of_us)
            has_changed = self.explainer.hidden_openings.record_injections(tables, as_of_us)
            if has_changed and is_live and self._rejects_bad_data:
                self.explainer.request_search(Urgency.DEFERRABLE)
        breaker_states = self._states.describe_sensors(frame, tie_table, as_of_us)
        if self._has_failed:
            state = self._states.create_failed_state(frame, breaker_states, tie_table, is_live)
            return self._setting_labeller.add_settings(state, as_of_us)
        self._states.update_lag_variances(as_of_us, is_live)
        if self._has_deadbands:
            deadbands.cover_shared_lag(
                tables, self._structure, self._quantity_map, self._deadbands, self._external_deadband
            )
        if self.residual_score == 0 and not self._is_unsettled:
            self.explainer.drop_tentative_search()
        self.explainer.relax_extent()
        self._variances.finish_attempt(self._structure)
        has_discounts = self.explainer.has_discounts and not self.explainer.has_slow_sensors
        state = self._states.create_state(frame, breaker_states, tie_table, is_live, has_discounts, is_grid_silent)
        self._operations.withhold_unconfirmed_restorations(state)
        withhold_unproven_outages(tables, state.buses, state.energized, state.branches)
        outages.label_reported_outages(tables, state.buses, state.energized)
        if is_distorted:
            tables.estimate_point[:] = tables.point
        self._setting_labeller.test_taps(tables, self._structure, as_of_us, is_live)
        parameters = self._states.list_parameters(self.explainer.findings)
        return self._setting_labeller.add_settings(state, as_of_us, parameters)
