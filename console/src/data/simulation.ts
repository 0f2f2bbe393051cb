/** What-if jobs, and what each step of a result changes. */

import { findEndBay } from "./bays";
import type { ElementKind, GridModel } from "./model";
import type { SimulatedChanges } from "./simulatedState";
import { BranchColumn, Position } from "./state";

export interface Action {
  type: "open_breaker" | "close_breaker" | "lose_branch" | "lose_generator" | "lose_substation";
  id: string | number;
}

export interface Step {
  time_s: number;
  cause: string;
  opened_branch_ids: number[];
  lost_bus_ids: number[];
  lost_mw: number;
  shed_mw: Record<string, number>;
  /** Absent from the results of earlier releases, like every optional field here. */
  restored_bus_ids?: number[];
  shed_bus_ids?: number[];
  closed_branch_ids?: number[];
}

export interface FlowChange {
  branch_id: number;
  base_p_from_mw: number | null;
  base_label: string;
  p_from_mw: number;
  q_from_mvar?: number | null;
  p_to_mw?: number | null;
  q_to_mvar?: number | null;
  loading_percent?: number | null;
}

export interface LimitViolation {
  kind: string;
  element_id: number;
  value: number;
}

export interface Result {
  steps: Step[];
  /** These three are null with `cannot_answer`. */
  lost_mw: number | null;
  lost_bus_count: number | null;
  island_count: number | null;
  violations: LimitViolation[];
  lost_generation_mw?: number | null;
  lost_generators?: { generator_id: number; cause: string; base_p_mw: number; p_mw: number }[];
  flow_bounds?: {
    branch_id: number;
    min_p_from_mw: number;
    max_p_from_mw: number;
    max_loading_percent: number | null;
  }[];
  near_pickups?: { branch_id: number; pickup_percent: number }[];
  restored_mw?: number | null;
  flow_changes: FlowChange[];
  flow_change_count?: number | null;
  assumed_breakers: { id: string; position: string; source: string; is_relevant: boolean }[];
  assumed_branch_ends?: { branch_id: number; side: string; position: string; is_relevant: boolean }[];
  assumed_buses?: { bus_id: number; is_energized: boolean; reason: string; is_relevant: boolean }[];
  assumed_units?: { generator_id: number; status: string; source: string; is_relevant: boolean }[];
  assumed_injections: { bus_id: number; p_injection_mw: number; is_relevant: boolean }[];
  assumed_outputs?: { generator_id: number; p_mw: number }[];
  assumed_settings?: { kind: string; element_id: number; value: number | null; source: string }[];
  assumptions: string[];
  warnings: string[];
  outcome_range: {
    min_lost_mw: number;
    max_lost_mw: number;
    variants: { description: string; lost_mw: number | null; violations?: LimitViolation[]; is_stopped?: boolean }[];
  } | null;
  is_range_incomplete?: boolean;
  cannot_answer: string | null;
}

export interface Job {
  id: string;
  status: "queued" | "running" | "done" | "failed" | "cancelled";
  error: string | null;
  version: number;
  mode: "ac" | "dc";
  actions: Action[];
  step_count: number;
  /** About what has happened since the version. */
  warnings: string[];
  result: Result | null;
}

export interface Simulation {
  /** That of the job's version. */
  model: GridModel;
  job: Job;
  /** Those of the job, with the IDs that this page would have given them. */
  actions: Action[];
  result: Result;
  /** The rows of the branches that open, and of the buses that lose supply, regain it or shed load, in each step. */
  outages: { branches: number[]; buses: number[]; restoredBuses: number[]; shedBuses: number[] }[];
}

export function getJobPath(id: string): string {
  return `/v1/what-ifs/${encodeURIComponent(id)}`;
}

function findRows(model: GridModel, kind: ElementKind, ids: (number | string)[]): number[] {
  return ids.flatMap((id) => model.findElement(kind, id)?.index ?? []);
}

/** The API also takes a number as text, and a substation's name. */
function normalizeAction(model: GridModel, { type, id }: Action): Action {
  if (type === "open_breaker" || type === "close_breaker") return { type, id: String(id) };
  const isName = type === "lose_substation" && typeof id === "string";
  return { type, id: isName ? model.document.substations.name.indexOf(id) : Number(id) };
}

/** Returns whether two actions concern one element, so that one replaces the other. */
export function hasSameTarget(left: Action, right: Action): boolean {
  return left.id === right.id && left.type.split("_")[1] === right.type.split("_")[1];
}

/** Returns `actions` with the IDs of the model `to`, without those whose elements it lacks. */
export function translateActions(actions: Action[], from: GridModel, to: GridModel): Action[] {
  if (from === to) return actions;
  return actions.flatMap((action) => {
    if (action.type === "lose_generator") {
      const id = to.translateGeneratorId(from, Number(action.id));
      return id === undefined ? [] : [{ ...action, id }];
    }
    if (action.type !== "lose_branch" && action.type !== "lose_substation") return [action];
    const source = from.findElement(action.type === "lose_branch" ? "branch" : "substation", action.id);
    const element = source && to.translateElement(from, source);
    return element ? [{ ...action, id: Number(to.getId(element)) }] : [];
  });
}

/** Counts the busbars that had supply in the version and have none at the end. The result counts every node. */
export function countLostBusbars({ model, outages }: Simulation): number {
  const lossCounts = new Map<number, number>();
  for (const { buses, restoredBuses } of outages) {
    for (const bus of buses) lossCounts.set(bus, (lossCounts.get(bus) ?? 0) + 1);
    for (const bus of restoredBuses) lossCounts.set(bus, (lossCounts.get(bus) ?? 0) - 1);
  }
  return [...lossCounts].filter(([bus, count]) => count > 0 && model.geometry.isBusbar[bus]).length;
}

export function createSimulation(model: GridModel, job: Job, result: Result): Simulation {
  const outages = result.steps.map((step) => ({
    branches: findRows(model, "branch", step.opened_branch_ids),
    buses: findRows(model, "bus", step.lost_bus_ids),
    restoredBuses: findRows(model, "bus", step.restored_bus_ids ?? []),
    shedBuses: findRows(model, "bus", step.shed_bus_ids ?? []),
  }));
  return { model, job, actions: job.actions.map((action) => normalizeAction(model, action)), result, outages };
}

/** A breaker action moves one end of its branch; every other outage opens both. */
function listEndPositions({ model, job, outages }: Simulation, stepCount: number): SimulatedChanges["endPositions"] {
  const findTargets = (type: Action["type"], kind: ElementKind) =>
    findRows(
      model,
      kind,
      job.actions.flatMap((action) => (action.type === type ? [action.id] : [])),
    );
  const findEnds = (type: Action["type"]) => findTargets(type, "breaker").map((row) => model.getBreakerEnd(row));
  const [openedEnds, lostBranches] = [findEnds("open_breaker"), findTargets("lose_branch", "branch")];
  const isSwitched = (branch: number) => openedEnds.some((end) => end >> 1 === branch);
  const tripped = outages
    .slice(0, stepCount)
    .flatMap(({ branches }, step) => branches.filter((branch) => step > 0 || !isSwitched(branch)));
  const trippedEnds = [...tripped, ...lostBranches].flatMap((branch) => [2 * branch, 2 * branch + 1]);
  return [
    ...findEnds("close_breaker").map((end): [number, number] => [end, Position.closed]),
    ...[...openedEnds, ...trippedEnds].map((end): [number, number] => [end, Position.open]),
  ];
}

/**
 * The simulation disconnects a branch at its terminals, which equals the opening of a dedicated bay's breaker. The
 * breakers of a ring stay as they are, because its flows still pass through them.
 */
function openDedicatedBays(model: GridModel, changes: SimulatedChanges): void {
  const positions = new Map(changes.endPositions);
  for (const [end, position] of positions) {
    const bay = position === Position.open ? findEndBay(model, end) : undefined;
    if (!bay?.isDedicated || positions.get(end ^ 1) !== Position.open) continue;
    const [isolator] = bay.isolators;
    changes.endPositions.push([2 * isolator, Position.open], [2 * isolator + 1, Position.open]);
    changes.lostBuses.push(...bay.nodes);
  }
}

/** Returns what the first `stepCount` steps change. A result has flows and voltages only for its last step. */
export function collectChanges(simulation: Simulation, stepCount: number): SimulatedChanges | undefined {
  const { model, result } = simulation;
  const steps = simulation.outages.slice(0, stepCount);
  if (!steps.length) return undefined;
  const changes: SimulatedChanges = {
    openedBranches: steps.flatMap((step) => step.branches),
    endPositions: listEndPositions(simulation, stepCount),
    lostBuses: steps.flatMap((step) => step.buses),
    restoredBuses: steps.flatMap((step) => step.restoredBuses),
    shedBuses: steps.flatMap((step) => step.shedBuses),
    hasFlows: stepCount >= result.steps.length,
    branchValues: [],
    voltages: [],
  };
  openDedicatedBays(model, changes);
  if (!changes.hasFlows) return changes;
  for (const flow of result.flow_changes) {
    const [branch] = findRows(model, "branch", [flow.branch_id]);
    [flow.p_from_mw, flow.q_from_mvar, flow.p_to_mw, flow.q_to_mvar, flow.loading_percent].forEach((value, column) => {
      if (typeof value === "number") changes.branchValues.push([branch, column, value]);
    });
  }
  for (const { kind, element_id, value } of result.violations) {
    const [row] = findRows(model, kind === "overload" ? "branch" : "bus", [element_id]);
    if (kind === "overload") changes.branchValues.push([row, BranchColumn.loading, value]);
    else changes.voltages.push([row, value]);
  }
  return changes;
}
