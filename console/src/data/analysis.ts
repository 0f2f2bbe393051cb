/** Lists and counts that are derived from the displayed version itself, so that they never show another. */

import { computeLoadingBound } from "./loadings";
import type { ElementRef, Geometry } from "./model";
import {
  type Analog,
  BranchColumn,
  type Breaker,
  BusColumn,
  Flag,
  getAnalog,
  type GridState,
  Label,
  LABEL_NAMES,
} from "./state";

/** The ranking rule is that of gridtwin.api.reports: at least 5% probable, by the excess less two sigma. */
const MIN_VIOLATION_SCORE = -1.645;
const SEVERITY_SCALES = { overload: 20, undervoltage: 0.05, overvoltage: 0.05 };
const MIN_DIFFERENCE_SIGMAS = 3;

export interface Violation {
  kind: keyof typeof SEVERITY_SCALES;
  element: ElementRef;
  limit: number;
  severity: number;
}

export interface Summary {
  /** Indexed by label. */
  voltageLabelCounts: number[];
  breakerLabelCounts: number[];
  deEnergizedCountByArea: Int32Array;
  unknownBusCountByArea: Int32Array;
  conflictBreakers: number[];
}

export interface Difference {
  element: ElementRef;
  /** The branch end that locates a branch or a breaker. */
  end?: number;
  /** Of a bus or a branch, the one that differs most. */
  column: number;
  /** For a breaker, `value` is the position. */
  before: Analog;
  after: Analog;
  rank: number;
}

/** Returns the standard normal distribution function, by a logistic approximation that is accurate to 0.0002. */
export function computeProbability(score: number): number {
  return 1 / (1 + Math.exp(-1.5976 * score - 0.070566 * score ** 3));
}

export function findViolations(state: GridState, geometry: Geometry): Violation[] {
  const violations: Violation[] = [];
  const check = (kind: Violation["kind"], index: number, excess: number, sigma: number, limit: number) => {
    if (!(excess > MIN_VIOLATION_SCORE * sigma)) return;
    const element: ElementRef = { kind: kind === "overload" ? "branch" : "bus", index };
    violations.push({ kind, element, limit, severity: (excess - 2 * sigma) / SEVERITY_SCALES[kind] });
  };
  const { buses, branches } = state;
  for (let branch = 0, item = BranchColumn.loading * branches.rowCount; branch < branches.rowCount; branch++, item++) {
    const bound = computeLoadingBound(state, geometry, branch);
    check("overload", branch, (bound?.value ?? branches.value[item]) - 100, bound?.sigma ?? branches.sigma[item], 100);
  }
  for (let bus = 0; bus < buses.rowCount; bus++) {
    if (state.isDeEnergized(bus)) continue;
    const [lower, upper] = [geometry.minVoltage[bus], geometry.maxVoltage[bus]];
    check("undervoltage", bus, lower - buses.value[bus], buses.sigma[bus], lower);
    check("overvoltage", bus, buses.value[bus] - upper, buses.sigma[bus], upper);
  }
  return violations.sort((left, right) => right.severity - left.severity);
}

export function summarizeState(state: GridState, geometry: Geometry, ageS: number): Summary {
  const { busStart } = geometry;
  const summary: Summary = {
    voltageLabelCounts: LABEL_NAMES.map(() => 0),
    breakerLabelCounts: LABEL_NAMES.map(() => 0),
    deEnergizedCountByArea: new Int32Array(busStart.length - 1),
    unknownBusCountByArea: new Int32Array(busStart.length - 1),
    conflictBreakers: [],
  };
  for (let area = 0; area < busStart.length - 1; area++) {
    for (let bus = busStart[area]; bus < busStart[area + 1]; bus++) {
      if (state.isDeEnergized(bus)) {
        summary.deEnergizedCountByArea[area]++;
        continue;
      }
      summary.voltageLabelCounts[state.buses.label[bus]]++;
      if (state.buses.label[bus] === Label.unknown) summary.unknownBusCountByArea[area]++;
    }
  }
  state.breakers.label.forEach((label, breaker) => {
    summary.breakerLabelCounts[state.isBreakerKnown(breaker, ageS) ? label : Label.unknown]++;
    if (state.breakers.flags[breaker] & Flag.conflict) summary.conflictBreakers.push(breaker);
  });
  return summary;
}

/** Returns 0 where two values agree. Values that became known or unknown rank below large changes. */
function rankChange(before: Analog, after: Analog, resolution: number): number {
  if ((before.label === Label.unknown) !== (after.label === Label.unknown)) return MIN_DIFFERENCE_SIGMAS;
  const score = Math.abs(after.value - before.value) / Math.hypot(before.sigma, after.sigma, resolution);
  return score > MIN_DIFFERENCE_SIGMAS ? score : 0;
}

/** For each kind, the compared columns with their resolutions. */
const COMPARED_COLUMNS = {
  branch: [BranchColumn.pFrom, BranchColumn.qFrom, BranchColumn.pTo, BranchColumn.qTo].map((column) => [column, 1e-3]),
  bus: [
    [BusColumn.voltage, 1e-5],
    [BusColumn.pInjection, 1e-3],
    [BusColumn.qInjection, 1e-3],
  ],
};

/** Lists the breakers, branches and buses that differ. Breakers that turn out to have operated come first. */
export function findDifferences(before: GridState, after: GridState, geometry: Geometry): Difference[] {
  const differences: Difference[] = [];
  geometry.endBreaker.forEach((index, end) => {
    if (index < 0 || before.breakers.position[index] === after.breakers.position[index]) return;
    const [earlier, later] = [before.getBreaker(index, 0), after.getBreaker(index, 0)];
    const hasOperated = ![0, earlier.position || earlier.lastReportPosition].includes(later.position);
    const rank = hasOperated ? Number.MAX_VALUE : 1;
    const convert = ({ position, label, flags, reason }: Breaker) => ({
      value: position,
      sigma: 0,
      label,
      flags,
      reason,
    });
    differences.push({
      element: { kind: "breaker", index },
      end,
      column: 0,
      before: convert(earlier),
      after: convert(later),
      rank,
    });
  });
  for (const [kind, table] of [
    ["branch", "branches"],
    ["bus", "buses"],
  ] as const) {
    for (let index = 0; index < after[table].rowCount; index++) {
      let largest: Difference | undefined;
      for (const [column, resolution] of COMPARED_COLUMNS[kind]) {
        const [earlier, later] = [getAnalog(before[table], index, column), getAnalog(after[table], index, column)];
        const rank = rankChange(earlier, later, resolution);
        const end = kind === "branch" ? 2 * index : undefined;
        if (rank > (largest?.rank ?? 0))
          largest = { element: { kind, index }, end, column, before: earlier, after: later, rank };
      }
      const isInsideBay = kind === "branch" ? geometry.isSwitch[index] : !geometry.isBusbar[index];
      // These mostly repeat the values of lines and busbars, so they follow everything else, in the same order.
      if (largest) differences.push(isInsideBay ? { ...largest, rank: -1 / largest.rank } : largest);
    }
  }
  return differences.sort((left, right) => right.rank - left.rank);
}
