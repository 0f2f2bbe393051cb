/** The loading that is checked against the limit. The rule is that of gridtwin.alarms.loadings. */

import type { Geometry } from "./model";
import { type Analog, BranchColumn, BusColumn, getAnalog, type GridState, Label } from "./state";

const MAX_OPERATING_VOLTAGE_PU = 1.2;
const FLOW_COLUMNS = [BranchColumn.pFrom, BranchColumn.qFrom, BranchColumn.pTo, BranchColumn.qTo];

/** Returns the least loading that the known flows allow, or undefined unless the branch has an unknown loading. */
export function computeLoadingBound(state: GridState, geometry: Geometry, branch: number): Analog | undefined {
  const { branches, buses } = state;
  const isUnknown = branches.label[BranchColumn.loading * branches.rowCount + branch] === Label.unknown;
  if (!isUnknown || !geometry.hasRating[branch]) return undefined;
  const flows = FLOW_COLUMNS.map((column) => getAnalog(branches, branch, column));
  const labels = flows.map((flow) => flow.label);
  if (labels.every((label) => label === Label.unknown)) return undefined;
  // In a what-if, simulated values are never combined with those from before the actions.
  const label = labels.includes(Label.simulated) ? Label.simulated : Math.max(Label.inferred, ...labels);
  const isUsable = (analog: Analog) =>
    analog.label !== Label.unknown && Math.max(analog.label, Label.inferred) === label;
  const bound = { value: 0, sigma: 0, label, flags: 0, reason: 0 };
  for (const side of [0, 1]) {
    const known = flows.slice(2 * side, 2 * side + 2).filter(isUsable);
    const apparentMva = Math.hypot(...known.map(({ value }) => value));
    if (!apparentMva) continue;
    let scale = 100 / geometry.ratingMva[branch];
    let sigmaMva = Math.hypot(...known.map(({ value, sigma }) => value * sigma)) / apparentMva;
    const ratingVoltage = geometry.ratingVoltage[2 * branch + side];
    if (ratingVoltage >= 0) {
      const voltage = getAnalog(buses, geometry.endBus[2 * branch + side], BusColumn.voltage);
      const isKnown = isUsable(voltage) && voltage.value > 0;
      scale *= ratingVoltage / (isKnown ? voltage.value : MAX_OPERATING_VOLTAGE_PU);
      if (isKnown) sigmaMva = Math.hypot(sigmaMva, (apparentMva * voltage.sigma) / voltage.value);
    }
    bound.value = Math.max(bound.value, scale * apparentMva);
    bound.sigma = Math.max(bound.sigma, scale * sigmaMva);
  }
  return bound;
}

export function isBranchOverloaded(state: GridState, geometry: Geometry, branch: number): boolean {
  const { value, rowCount } = state.branches;
  return (computeLoadingBound(state, geometry, branch)?.value ?? value[BranchColumn.loading * rowCount + branch]) > 100;
}
