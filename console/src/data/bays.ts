/** The switches through which a line or a transformer ends in a node-breaker substation. */

import { type GridModel, SwitchKind } from "./model";
import { type GridState, Position } from "./state";

/** Switches are rows of the branches. */
export interface EndBay {
  /** The switches that disconnect the end: on each path the first interrupter, or else the last one before a busbar. */
  isolators: number[];
  /** The switches between the end and its isolators. */
  innerSwitches: number[];
  /** The nodes on the end's side of its isolators. */
  nodes: number[];
  /** Whether one switch disconnects the end, and nothing else with it. */
  isDedicated: boolean;
}

/** Returns whether the switch `branch` is known to be rated for load current. */
export function isInterrupter(model: GridModel, branch: number): boolean {
  const kind = model.getSwitchKind(branch);
  return kind === SwitchKind.breaker || kind === SwitchKind.loadBreakSwitch;
}

function hasOtherEquipment(model: GridModel, bus: number, end: number): boolean {
  const hasBranch = model.busEnds.get(bus).some((other) => other !== end && !model.getSwitchKind(other >> 1));
  return hasBranch || model.hasInjection(bus) || model.hasShunt(bus);
}

/** The corner of a ring may count as a busbar, and still belongs to the bay of its only branch. */
function isSharedBusbar(model: GridModel, bus: number, end: number): boolean {
  if (!model.geometry.isBusbar[bus]) return false;
  return model.getSwitchEnds(bus).length > 2 || hasOtherEquipment(model, bus, end);
}

/** Returns undefined for the end of a switch, and for an end that is connected directly or by its own breaker. */
export function findEndBay(model: GridModel, end: number): EndBay | undefined {
  const { endBus, endBreaker, hasBay } = model.geometry;
  if (!hasBay[end] || endBreaker[end] >= 0 || model.getSwitchKind(end >> 1)) return undefined;
  if (isSharedBusbar(model, endBus[end], end)) return undefined;
  const [nodes, isolators, innerSwitches] = [new Set([endBus[end]]), new Set<number>(), new Set<number>()];
  for (const node of nodes) {
    for (const switchEnd of model.getSwitchEnds(node)) {
      const [branch, farNode] = [switchEnd >> 1, endBus[switchEnd ^ 1]];
      if (isInterrupter(model, branch) || isSharedBusbar(model, farNode, end)) {
        isolators.add(branch);
      } else {
        innerSwitches.add(branch);
        nodes.add(farNode);
      }
    }
  }
  const isDedicated = isolators.size === 1 && ![...nodes].some((node) => hasOtherEquipment(model, node, end));
  return isolators.size
    ? { isolators: [...isolators], innerSwitches: [...innerSwitches], nodes: [...nodes], isDedicated }
    : undefined;
}

/** Returns the ends of the lines and transformers in whose bays the switch `branch` is. */
export function listSwitchedEnds(model: GridModel, branch: number): number[] {
  const buses = model.substationBuses.get(model.getSubstation({ kind: "branch", index: branch }));
  return buses
    .flatMap((bus) => model.busEnds.get(bus))
    .filter((end) => {
      const bay = findEndBay(model, end);
      return bay && [...bay.isolators, ...bay.innerSwitches].includes(branch);
    });
}

/** Returns 0 if the position is unknown. A switch with two statuses is closed only if both are. */
function getSwitchPosition(model: GridModel, state: GridState, branch: number, ageS: number): number {
  const positions = model.listBranchBreakers(branch).map((breaker) => state.getBreaker(breaker, ageS).position);
  if (positions.includes(Position.open)) return Position.open;
  return positions.length && positions.every((position) => position === Position.closed) ? Position.closed : 0;
}

/**
 * Returns the isolators that take `bay` out of service or into it. A bypass or the selector of another busbar is one
 * only while it is closed. An unknown position counts as the normal one.
 */
export function listOperatedIsolators(
  model: GridModel,
  state: GridState,
  { isolators }: EndBay,
  ageS: number,
): number[] {
  const isNormallyClosed = (branch: number) =>
    [0, 1].every((side) => model.geometry.isEndClosedInModel[2 * branch + side]);
  const isInUse = (branch: number) => {
    const position = getSwitchPosition(model, state, branch, ageS);
    return isInterrupter(model, branch) || (position ? position === Position.closed : isNormallyClosed(branch));
  };
  return [isolators.filter(isInUse), isolators.filter(isNormallyClosed)].find((rows) => rows.length) ?? isolators;
}

/** Returns whether closed switches join `end` to a busbar or to other equipment, as a position; 0 if that is unknown. */
export function getBayPosition(model: GridModel, state: GridState, end: number, ageS: number): number {
  const { endBus, isBusbar } = model.geometry;
  const bayNodes = findEndBay(model, end)?.nodes ?? [];
  const hasPath = (isPassable: (position: number) => boolean) => {
    const nodes = new Set([endBus[end]]);
    for (const node of nodes) {
      if (!bayNodes.includes(node) && (isBusbar[node] || hasOtherEquipment(model, node, end))) return true;
      for (const switchEnd of model.getSwitchEnds(node)) {
        if (isPassable(getSwitchPosition(model, state, switchEnd >> 1, ageS))) nodes.add(endBus[switchEnd ^ 1]);
      }
    }
    return false;
  };
  if (hasPath((position) => position === Position.closed)) return Position.closed;
  return hasPath((position) => position !== Position.open) ? 0 : Position.open;
}
