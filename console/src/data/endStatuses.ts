/** The status of a branch end without a breaker sensor. The threshold is that of gridtwin.model.end_statuses. */

import type { Geometry } from "./model";
import { BranchColumn, getAnalog, type GridState } from "./state";

const FLOW_SIGMAS = 6;

/** Returns whether the model has the end open, and no flow refutes that. */
export function isUnsensedEndOpen(state: GridState, geometry: Geometry, end: number): boolean {
  if (geometry.isEndClosedInModel[end]) return false;
  const columns = end & 1 ? [BranchColumn.pTo, BranchColumn.qTo] : [BranchColumn.pFrom, BranchColumn.qFrom];
  return !columns.some((column) => {
    const { value, sigma } = getAnalog(state.branches, end >> 1, column);
    return Math.abs(value) > FLOW_SIGMAS * (sigma || 0);
  });
}
