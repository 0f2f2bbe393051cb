/** Lays out a substation's one-line diagram: rows of voltage levels from the highest down, and the branches between them. */

import { BranchKind, type GridModel } from "../data/model";
import { type Bay, layOutLevel, type LevelLayout } from "./switchgearLayout";

export const BREAKER_OFFSET = 30;
export const FEEDER_LENGTH = 96;
const LINK_STUB_LENGTH = 84;
const FEEDER_SPACE = 145;
const LANE_HEIGHT = 16;
const BUS_LABEL_WIDTH = 170;
const MARGIN = 24;
const OVERLAP_SHIFT = 24;

export interface Link {
  branch: number;
  path: string;
  /** Where a transformer's symbol goes. */
  x: number;
  y: number;
}

export interface DiagramLayout {
  width: number;
  height: number;
  levels: LevelLayout[];
  links: Link[];
}

/**
 * Returns each bus's row: its distance in branches, couplers excepted, from the highest voltage. A connection then
 * never skips a row, and so never runs through another busbar.
 */
function assignRows(model: GridModel, buses: number[]): Map<number, number> {
  const {
    buses: { base_kv },
    branches,
  } = model.document;
  const [rows, members] = [new Map<number, number>(), new Set(buses)];
  for (const root of buses.toSorted((left, right) => base_kv[right] - base_kv[left])) {
    const queue: [bus: number, row: number][] = [[root, 0]];
    while (queue.length) {
      const [bus, row] = queue.shift()!;
      if (rows.has(bus) || !members.has(bus)) continue;
      rows.set(bus, row);
      for (const end of model.busEnds.get(bus)) {
        if (branches.kind[end >> 1] === BranchKind.coupler) queue.unshift([model.geometry.endBus[end ^ 1], row]);
        else queue.push([model.geometry.endBus[end ^ 1], row + 1]);
      }
    }
  }
  return rows;
}

/** Returns whether a link would descend to `bays` along the line that another link descends from its own bay. */
function hasOverlap(bays: Bay[], upperBays: Bay[]): boolean {
  const uppers = upperBays.filter((bay) => bay.isInternal && bay.direction > 0);
  return bays.some(
    (bay) =>
      bay.direction < 0 && uppers.some((upper) => Math.abs(upper.x - bay.x) < 13 && upper.end !== (bay.end! ^ 1)),
  );
}

function listBays(model: GridModel, bus: number, rows: Map<number, number>): Bay[] {
  const row = rows.get(bus)!;
  const ends = model.busEnds.get(bus).filter((end) => !model.getSwitchKind(end >> 1));
  const bays = ends.map((end): Bay => {
    const farRow = rows.get(model.geometry.endBus[end ^ 1]);
    const isUpward = farRow === undefined ? row === 0 : farRow < row;
    return { end, bus, x: 0, y: 0, direction: isUpward ? -1 : 1, isInternal: farRow !== undefined };
  });
  bays.sort((left, right) => Number(right.isInternal) - Number(left.isInternal));
  if (model.hasInjection(bus) || model.hasShunt(bus)) bays.push({ bus, x: 0, y: 0, direction: 1, isInternal: false });
  return bays;
}

function moveLevel(level: LevelLayout, dx: number, dy: number): void {
  const points = level.wirings.flatMap(({ lines, junctions }) => [...lines.flat(), ...junctions]);
  for (const point of new Set([...points, ...level.busbars, ...level.switches, ...level.bays])) {
    point.x += dx;
    point.y += dy;
  }
}

export function layOutSubstation(model: GridModel, substation: number): DiagramLayout {
  const rows = assignRows(model, model.substationBuses.get(substation));
  const members = model.listLevels(substation);
  let upperBays: Bay[] = [];
  const layout: DiagramLayout = { width: 0, height: MARGIN, levels: [], links: [] };
  const laneYByBranch = new Map<number, number>();
  for (let row = 0; row <= Math.max(...rows.values()); row++) {
    const levels: LevelLayout[] = [];
    let x = MARGIN;
    for (const buses of members.filter(([bus]) => rows.get(bus) === row)) {
      const level = layOutLevel(
        model,
        buses,
        buses.flatMap((bus) => listBays(model, bus, rows)),
      );
      moveLevel(level, x + BUS_LABEL_WIDTH, 0);
      levels.push(level);
      x += BUS_LABEL_WIDTH + level.width + MARGIN;
    }
    const bays = levels.flatMap((level) => level.bays);
    while (hasOverlap(bays, upperBays)) {
      for (const level of levels) moveLevel(level, OVERLAP_SHIFT, 0);
      x += OVERLAP_SHIFT;
    }
    upperBays = bays;
    const measureSide = (direction: number) => {
      const side = bays.filter((bay) => bay.direction === direction);
      const extent = Math.max(...levels.map((level) => (direction < 0 ? -level.top : level.bottom)));
      return (
        extent + (side.some((bay) => !bay.isInternal) ? FEEDER_SPACE : side.length ? LINK_STUB_LENGTH : 2 * MARGIN)
      );
    };
    const y = layout.height + measureSide(-1);
    for (const level of levels) moveLevel(level, 0, y);
    layout.height = y + measureSide(1);
    for (const { end, isInternal, direction } of bays) {
      if (!isInternal || direction < 0 || laneYByBranch.has(end! >> 1)) continue;
      laneYByBranch.set(end! >> 1, layout.height);
      layout.height += LANE_HEIGHT;
    }
    layout.height += MARGIN;
    layout.width = Math.max(layout.width, x + MARGIN);
    layout.levels.push(...levels);
  }
  const bays = layout.levels.flatMap((level) => level.bays);
  for (const [branch, laneY] of laneYByBranch) {
    const ends = bays.filter((bay) => bay.end !== undefined && bay.end >> 1 === branch);
    const [upper, lower] = ends.sort((left, right) => left.y - right.y);
    const path = `M${upper.x} ${upper.y}V${laneY}H${lower.x}V${lower.y}`;
    const isLevel = upper.direction === lower.direction;
    const [x, y] = isLevel ? [(upper.x + lower.x) / 2, laneY] : [lower.x, lower.y - LINK_STUB_LENGTH - 8];
    layout.links.push({ branch, path, x, y });
  }
  return layout;
}
