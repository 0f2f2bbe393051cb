/** Writes a what-if's step into a version's state, so that every view shows the same simulated grid. */

import type { Geometry } from "./model";
import {
  type AnalogTable,
  BranchColumn,
  BusColumn,
  type GridState,
  Label,
  Position,
  REASON_UNDETERMINED,
} from "./state";

/** Everything that the steps up to one have changed. */
export interface SimulatedChanges {
  openedBranches: number[];
  /** In the order of their operations. */
  endPositions: [end: number, position: number][];
  lostBuses: number[];
  restoredBuses: number[];
  shedBuses: number[];
  /** False before the last step, when neither the version's flows nor the result's apply. */
  hasFlows: boolean;
  branchValues: [branch: number, column: number, value: number][];
  voltages: [bus: number, value: number][];
}

const END_COLUMNS = [
  [BranchColumn.pFrom, BranchColumn.qFrom],
  [BranchColumn.pTo, BranchColumn.qTo],
];

function setValue(table: AnalogTable, row: number, column: number, value: number): void {
  const item = column * table.rowCount + row;
  [table.value[item], table.sigma[item], table.label[item], table.flags[item]] = [value, 0, Label.simulated, 0];
}

function removeValues(table: AnalogTable, row: number): void {
  for (let item = row; item < table.value.length; item += table.rowCount) {
    table.value[item] = table.sigma[item] = NaN;
    [table.label[item], table.flags[item], table.reason[item]] = [Label.unknown, 0, REASON_UNDETERMINED];
  }
}

/** A value that the simulation does not give keeps its number, and is labelled as being from before the actions. */
export function applySimulation(state: GridState, geometry: Geometry, changes: SimulatedChanges): void {
  const { buses, branches, breakers, energized } = state;
  for (const labels of [buses.label, branches.label, energized.label]) {
    for (let item = 0; item < labels.length; item++) if (labels[item] !== Label.unknown) labels[item] = Label.before;
  }
  const isEndDead = new Uint8Array(geometry.endBus.length);
  for (const [end, position] of changes.endPositions) {
    const breaker = geometry.endBreaker[end];
    isEndDead[end] = Number(position === Position.open);
    if (breaker < 0) continue;
    [breakers.position[breaker], breakers.label[breaker]] = [position, Label.simulated];
    breakers.flags[breaker] = breakers.evidenceAgeS[breaker] = 0;
  }
  for (const bus of changes.restoredBuses) {
    [energized.value[bus], energized.label[bus]] = [1, Label.simulated];
    removeValues(buses, bus);
  }
  const restoredBuses = new Set(changes.restoredBuses);
  geometry.endBus.forEach((bus, end) => {
    if (restoredBuses.has(bus) && !changes.hasFlows) removeValues(branches, end >> 1);
  });
  for (const bus of changes.lostBuses) {
    [energized.value[bus], energized.label[bus]] = [0, Label.simulated];
    for (const column of [BusColumn.voltage, BusColumn.pInjection, BusColumn.qInjection])
      setValue(buses, bus, column, 0);
  }
  geometry.endBus.forEach((bus, end) => {
    if (energized.label[bus] === Label.simulated && state.isDeEnergized(bus)) isEndDead[end] = 1;
    if (!isEndDead[end]) return;
    for (const column of END_COLUMNS[end & 1]) setValue(branches, end >> 1, column, 0);
    if (end & 1 && isEndDead[end - 1] && geometry.hasRating[end >> 1]) {
      setValue(branches, end >> 1, BranchColumn.loading, 0);
    }
  });
  for (const [branch, column, value] of changes.branchValues) setValue(branches, branch, column, value);
  for (const [bus, value] of changes.voltages) setValue(buses, bus, BusColumn.voltage, value);
}
