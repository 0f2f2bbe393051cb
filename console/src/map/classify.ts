/** Assigns a symbol to every element of a version. This runs in the decoder thread. */

import type { Difference } from "../data/analysis";
import { isUnsensedEndOpen } from "../data/endStatuses";
import { isBranchOverloaded } from "../data/loadings";
import type { Geometry } from "../data/model";
import type { SimulatedChanges } from "../data/simulatedState";
import { BranchColumn, Flag, type GridState, Label, Position } from "../data/state";
import {
  type Layer,
  LINE_STYLES,
  type LineName,
  type MapGeometry,
  MARKER_STYLES,
  type MarkerName,
  OVERLAY_NAMES,
} from "./symbols";

const NEAR_LIMIT_PU = 0.01;
const BREAKER_FRACTION = 0.2;

function classifyBus(state: GridState, geometry: Geometry, layer: Layer, bus: number): MarkerName {
  if (state.isDeEnergized(bus)) return state.energized.label[bus] === Label.simulated ? "simulatedLoss" : "deadBus";
  const label = state.buses.label[bus];
  if (label === Label.unknown) return "unknownBus";
  const voltage = state.buses.value[bus];
  if (voltage < geometry.minVoltage[bus]) return "undervoltage";
  if (voltage > geometry.maxVoltage[bus]) return "overvoltage";
  if (layer === "voltage" && voltage < geometry.minVoltage[bus] + NEAR_LIMIT_PU) return "lowBus";
  if (layer === "voltage" && voltage > geometry.maxVoltage[bus] - NEAR_LIMIT_PU) return "highBus";
  if (label > Label.inferred) return "earlierBus";
  if (label === Label.observed) return "observedBus";
  return layer === "labels" ? "markedInferredBus" : "inferredBus";
}

function classifyBranch(state: GridState, geometry: Geometry, layer: Layer, branch: number, ageS: number): LineName {
  const { rowCount, label, value } = state.branches;
  let isOpenUnconfirmed = false;
  for (let end = 2 * branch; end < 2 * branch + 2; end++) {
    // Behind an open bay, the flow is exactly 0.
    const cell = (end & 1 ? BranchColumn.pTo : BranchColumn.pFrom) * rowCount + branch;
    if (geometry.hasBay[end] && value[cell] === 0 && state.branches.sigma[cell] === 0) return "openLine";
    const breaker = geometry.endBreaker[end];
    if (breaker < 0 ? isUnsensedEndOpen(state, geometry, end) : state.breakers.position[breaker] === Position.open) {
      if (breaker < 0 || state.isBreakerKnown(breaker, ageS)) return "openLine";
      isOpenUnconfirmed = true;
    }
  }
  const [fromLabel, toLabel] = [label[branch], label[BranchColumn.pTo * rowCount + branch]];
  if (isOpenUnconfirmed || (fromLabel === Label.unknown && toLabel === Label.unknown)) return "unknownLine";
  const [fromBus, toBus] = [geometry.endBus[2 * branch], geometry.endBus[2 * branch + 1]];
  if (state.isDeEnergized(fromBus) && state.isDeEnergized(toBus)) return "openLine";
  const loading = value[BranchColumn.loading * rowCount + branch];
  if (isBranchOverloaded(state, geometry, branch)) return "overloadedLine";
  if (layer === "labels" && fromLabel <= Label.inferred) {
    return fromLabel === Label.observed || toLabel === Label.observed ? "observedLine" : "inferredLine";
  }
  if (layer === "loading" && loading > 60) return loading > 85 ? "heavyLine" : "busyLine";
  if (layer === "loading" && geometry.hasRating[branch] && Number.isNaN(loading)) return "unknownLine";
  return geometry.isBackbone[branch] ? "backbone" : "line";
}

/** Returns coordinate `axis` of the point at `fraction` of the way from the branch end `end` to the other end. */
export function interpolateBranch(geometry: Geometry, end: number, fraction: number, axis: number): number {
  const start = geometry.busPositions[2 * geometry.endBus[end] + axis];
  return start + fraction * (geometry.busPositions[2 * geometry.endBus[end ^ 1] + axis] - start);
}

/** `extent` is the part of each branch that is drawn, as fractions of its length. */
export function createSegments(geometry: Geometry, branches: number[], extent = [0, 1]): Float32Array {
  const half = 2 * branches.length;
  const positions = new Float32Array(2 * half);
  for (let offset = 0; offset < half; offset++) {
    positions[offset] = interpolateBranch(geometry, 2 * branches[offset >> 1], extent[0], offset & 1);
    positions[half + offset] = interpolateBranch(geometry, 2 * branches[offset >> 1], extent[1], offset & 1);
  }
  return positions;
}

function isEqual(left: number[], right: number[]): boolean {
  return left.length === right.length && left.every((value, index) => value === right[index]);
}

export class MapClassifier {
  private previous?: Record<string, number[]>;

  constructor(private readonly geometry: Geometry) {}

  /** Returns the geometry of only those symbols whose members differ from the previous call's. */
  classify(
    state: GridState,
    layer: Layer,
    ageS: number,
    differences: Difference[],
    simulated?: SimulatedChanges,
  ): MapGeometry {
    const { geometry } = this;
    const names = [...Object.keys(LINE_STYLES), ...Object.keys(MARKER_STYLES)] as (LineName | MarkerName)[];
    // A line style's members are branches, and a marker's are coordinates.
    const members = Object.fromEntries(names.map((name) => [name, [] as number[]]));
    const markBus = (name: MarkerName, bus: number) =>
      members[name].push(geometry.busPositions[2 * bus], geometry.busPositions[2 * bus + 1]);
    const markEnd = (name: MarkerName, end: number, fraction: number) =>
      members[name].push(interpolateBranch(geometry, end, fraction, 0), interpolateBranch(geometry, end, fraction, 1));
    for (let bus = 0; bus < state.buses.rowCount; bus++)
      if (geometry.isBusbar[bus]) markBus(classifyBus(state, geometry, layer, bus), bus);
    for (let branch = 0; branch < state.branches.rowCount; branch++) {
      let name = classifyBranch(state, geometry, layer, branch, ageS);
      const isLoadingUnknown = layer === "loading" && simulated && !simulated.hasFlows && geometry.hasRating[branch];
      if (isLoadingUnknown && name !== "openLine") name = "unknownLine";
      if (!geometry.isSwitch[branch]) members[name].push(branch);
      if (name === "overloadedLine") markEnd("overload", 2 * branch, 0.5);
    }
    geometry.endBreaker.forEach((breaker, end) => {
      if (breaker < 0) return;
      const flags = state.breakers.flags[breaker];
      if (flags & Flag.conflict) markEnd("conflict", end, BREAKER_FRACTION);
      else if (flags & Flag.override) markEnd("override", end, BREAKER_FRACTION);
      else if (layer === "labels" && !state.isBreakerKnown(breaker, ageS)) {
        markEnd("unknownBreaker", end, BREAKER_FRACTION);
      }
    });
    for (const { element, end } of differences) {
      if (end === undefined) markBus("revised", element.index);
      else markEnd("revised", end, 0.5);
    }
    for (const bus of simulated?.shedBuses ?? []) if (!state.isDeEnergized(bus)) markBus("simulatedShedding", bus);
    members.simulatedOutage = simulated?.openedBranches ?? [];
    for (const branch of members.simulatedOutage) markEnd("simulatedTrip", 2 * branch, 0.5);
    const changes: MapGeometry = {};
    for (const name of names) {
      if (OVERLAY_NAMES.includes(name) || (this.previous && isEqual(members[name], this.previous[name]))) continue;
      changes[name] = name in LINE_STYLES ? createSegments(geometry, members[name]) : new Float32Array(members[name]);
    }
    this.previous = members;
    return changes;
  }
}
